package scenario

import (
	"slices"
	"strconv"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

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
	// PowerCut has it lose its machine's memory too.
	PowerCut bool
	// For is the length of a fault that ends by itself.
	For time.Duration
	// From is what an Isolate cuts off, and With those who are cut off together with its target.
	From Side
	With []Target
	// Rooms limits an Isolate from clients to that share of the worker's rooms. 0 is all.
	Rooms float64
	// To is the share of its CPU that a Throttle leaves, or of its sending rate a Congest.
	To float64
	// A Stutter stops its target for Stop in every Period.
	Stop, Period time.Duration
	// Stolen is the time for which a Steal stops its target.
	Stolen Bursts
	// MediaToo makes an Away drop media as well as signalling.
	MediaToo bool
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

// Targets returns the target, and those that share its fate.
func (f Fault) Targets() []Target { return slices.Concat([]Target{f.Target}, f.With) }

// CutsLinks reports whether the fault cuts links between servers.
func (f Fault) CutsLinks() bool { return f.Do == Isolate && f.From != FromClients }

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
	// These four leave their target running, but badly.
	Throttle Action = "throttle"
	Stutter  Action = "stutter"
	Steal    Action = "steal"
	Congest  Action = "congest"
	// Away takes a group's clients off the network.
	Away Action = "away"
	// Lose is the operator's doing: a whole host is cut off or destroyed.
	Lose Action = "lose"
)

// Planned reports whether the action begins with a drain.
func (a Action) Planned() bool { return a == Drain || a == Upgrade }

// Degrades reports whether the target goes on serving, but badly.
func (a Action) Degrades() bool { return a == Throttle || a == Stutter || a == Steal || a == Congest }

// Disk is the state of a store node's data at a restart.
type Disk string

// The states of a disk. Old is as at the start of measured time.
const (
	Kept  Disk = "kept"
	Empty Disk = "empty"
	Old   Disk = "old"
)

// Side is what an isolated process cannot reach.
type Side = cluster.Side

// The sides of an isolation.
const (
	FromServers  = cluster.FromServers
	FromStore    = cluster.FromStore
	FromGateways = cluster.FromGateways
	FromClients  = cluster.FromClients
)

// Target says which processes a fault hits.
type Target struct {
	Role Role
	// Which is empty for an Add, a Lose or an Away.
	Which Which
	// Count goes with Some, and Group with Clients.
	Count int
	Group string
}

// Role is a kind of process.
type Role = cluster.Role

// The roles. A Placer is a store node that leads its shard.
const (
	Worker       = cluster.Worker
	Gateway      = cluster.Gateway
	Store        = cluster.Store
	Relay        = cluster.Relay
	Placer  Role = "placer"
	Clients Role = "clients"
)

// IsStore reports whether the target's processes are store nodes.
func (t Target) IsStore() bool { return t.ProcessRole() == Store }

// ProcessRole returns the role that the target's processes are started in.
func (t Target) ProcessRole() Role {
	if t.Role == Placer {
		return Store
	}
	return t.Role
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
	// Zone is the last by name, and Cell the first, so that faults on several roles hit the same one.
	Zone Which = "zone"
	Cell Which = "cell"
	// LeadersZone is that of the first shard's leader.
	LeadersZone Which = "leaders-zone"
)

// String returns the target as a scenario spells it.
func (t Target) String() string {
	switch {
	case t.Role == Clients:
		return string(t.Role) + ":" + t.Group
	case t.Which == "":
		return string(t.Role)
	case t.Which == Some:
		return string(t.Role) + ":" + strconv.Itoa(t.Count)
	default:
		return string(t.Role) + ":" + string(t.Which)
	}
}
