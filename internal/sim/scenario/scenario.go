// Package scenario reads the files that `lantern sim` plays, and expands them
// from their seed into concrete rooms. docs/simulator.md describes the format.
package scenario

import (
	"strconv"
	"time"
)

// Scenario is a checked scenario file. It survives a round trip through JSON.
type Scenario struct {
	Name string
	Seed uint64
	// Duration is the measured time, which starts once the initial
	// participants have their media.
	Duration time.Duration
	Cluster  Cluster
	Groups   []Group
	// Faults are in the file's order, which need not be that of time.
	Faults []Fault
}

// Cluster is what runs at the start.
type Cluster struct {
	Workers, Gateways, StoreNodes int
	// Loops and Capacity are each worker's; 0 leaves them to the simulator.
	Loops, Capacity int
}

// Group describes rooms that are alike but for their size.
type Group struct {
	Name    string
	Count   int
	Size    Size
	Cameras Cameras
	Talkers int
	Tiles   int
	Media   Media
	// WithoutMedia is the share of the rooms, from 0 to 1, whose media is None.
	WithoutMedia float64
	// These are means per participant; 0 is never.
	LayerSwitchEvery, ResubscribeEvery, ChurnEvery time.Duration
	// Browser clients wait before their first ICE check, as Chromium does.
	Browser bool
	// Joins is nil for a group that is there from the start.
	Joins   *Joins
	Network Network
}

// Size is a heavy-tailed distribution of people in a room.
type Size struct {
	Min, Max int
	Mean     float64
}

// Cameras limits a room's video senders to a number or, if Share is set, to a
// share of its people.
type Cameras struct {
	Most  int
	Share float64
}

// Media is what a room's participants send.
type Media struct {
	Kind MediaKind
	// Kbit is the rate of a Fixed stream.
	Kbit int
}

// MediaKind names a media profile.
type MediaKind string

// The media profiles.
const (
	HD    MediaKind = "hd"
	Light MediaKind = "light"
	Fixed MediaKind = "fixed"
	Audio MediaKind = "audio"
	None  MediaKind = "none"
)

// Joins spreads a group's arrivals over a part of the measured time.
type Joins struct {
	At, Over time.Duration
}

// Network is each client's path to the servers.
type Network struct {
	// Loss, from 0 to 1, Delay and Jitter apply each way.
	Loss          float64
	Delay, Jitter time.Duration
	// Downlink is in bits a second; 0 is unlimited.
	Downlink int
	// DownlinkChanges are in order of time.
	DownlinkChanges []DownlinkChange
}

// DownlinkChange sets the downlink from a moment of measured time on.
type DownlinkChange struct {
	At       time.Duration
	Downlink int
}

// DownlinkAt returns the downlink at a moment of measured time, which is
// negative during the warm-up.
func (n Network) DownlinkAt(t time.Duration) int {
	downlink := n.Downlink
	for _, change := range n.DownlinkChanges {
		if change.At <= t {
			downlink = change.Downlink
		}
	}
	return downlink
}

// Lossy reports whether the path itself may cause gaps.
func (n Network) Lossy() bool {
	return n.Loss > 0 || n.Downlink > 0 || len(n.DownlinkChanges) > 0
}

// Fault is something done to the cluster during the measured time.
type Fault struct {
	At     time.Duration
	Do     Action
	Target Target
	// Restart says whether a Kill or Drain is followed by a start, RestartAfter the exit.
	Restart      bool
	RestartAfter time.Duration
	// Disk is what a killed store node finds when it restarts.
	Disk Disk
	// For is the length of a Pause or Isolate.
	For time.Duration
	// From is what an Isolate cuts off.
	From Side
	// Wave is how many processes an Upgrade takes at once.
	Wave int
	// Binary is what an Upgrade restarts them with; empty keeps the one they have.
	Binary string
	// Count is how many processes an Add starts.
	Count int
	// Host is the one that a Lose concerns, by its place among the run's hosts.
	Host int
	// MediaAhead is how long before At the target is chosen, so that those of
	// its rooms that their group left without media can start it.
	MediaAhead time.Duration
}

// Action is a kind of fault.
type Action string

// The kinds of fault.
const (
	Kill    Action = "kill"
	Pause   Action = "pause"
	Isolate Action = "isolate"
	Drain   Action = "drain"
	Upgrade Action = "upgrade"
	Add     Action = "add"
	// Lose is the operator's doing: a whole host is cut off or destroyed.
	Lose Action = "lose"
)

// Planned reports whether the action begins with a drain.
func (a Action) Planned() bool { return a == Drain || a == Upgrade }

// Disk is the state of a store node's data at a restart.
type Disk string

// The states of a disk. Old is as at the start of measured time.
const (
	Kept  Disk = "kept"
	Empty Disk = "empty"
	Old   Disk = "old"
)

// Side is what an isolated process cannot reach.
type Side string

// The sides of an isolation.
const (
	FromServers  Side = "servers"
	FromStore    Side = "store"
	FromGateways Side = "gateways"
	FromClients  Side = "clients"
)

// Target says which processes a fault hits.
type Target struct {
	Role Role
	// Which is empty for an Add or a Lose.
	Which Which
	// Count goes with Some.
	Count int
}

// Role is a kind of server process.
type Role string

// The roles. A Placer is a store node that leads its shard.
const (
	Worker  Role = "worker"
	Gateway Role = "gateway"
	Store   Role = "store"
	Placer  Role = "placer"
)

// IsStore reports whether the role's processes are store nodes.
func (r Role) IsStore() bool { return r == Store || r == Placer }

// Process returns the role that its processes are started in.
func (r Role) Process() Role {
	if r == Placer {
		return Store
	}
	return r
}

// Which chooses among a role's live processes.
type Which string

// The choices. Some is written as a number.
const (
	Any         Which = "any"
	All         Which = "all"
	Some        Which = "some"
	Busiest     Which = "busiest"
	LargestRoom Which = "largest-room"
	Successor   Which = "successor"
	Leader      Which = "leader"
	Minority    Which = "minority"
	Majority    Which = "majority"
	Host        Which = "host"
)

// String returns the target as a scenario spells it.
func (t Target) String() string {
	switch t.Which {
	case "":
		return string(t.Role)
	case Some:
		return string(t.Role) + ":" + strconv.Itoa(t.Count)
	default:
		return string(t.Role) + ":" + string(t.Which)
	}
}
