// Package scenario reads the files that `lantern sim` plays, and expands them
// from their seed into concrete rooms. docs/simulator.md describes the format.
package scenario

import "time"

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
	// TLS is between clients and gateways. With Balancer, clients know one URL.
	TLS, Balancer bool
	// Cores confines each process of a role to that many cores of its own.
	Cores map[Role]int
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
	// Attributes is how many bytes of them each participant's token carries.
	Attributes int
	Messages   Messages
	// StalledReaders is the share of each room, from 0 to 1, that never reads its signalling.
	StalledReaders float64
	// Paced publishers spread each frame's packets, as a browser does.
	Paced bool
}

// Messages are the app messages that some people in each room send to everybody.
type Messages struct {
	Senders int
	// PerSecond is each sender's rate.
	PerSecond float64
	Bytes     int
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

// Bitrates are those of a camera's layers, in bits a second. Without media, cameras are
// still published, so that there are layers to choose.
func (m Media) Bitrates() []int {
	switch m.Kind {
	case HD:
		return []int{150_000, 500_000, 1_700_000}
	case Fixed:
		return []int{1000 * m.Kbit}
	case Light, None:
		return []int{24_000, 48_000, 96_000}
	case Audio:
	}
	return nil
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
	// CloseDelay is how much longer the close of a connection takes to reach its gateway.
	CloseDelay time.Duration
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

// Changes are the moments of measured time at which a link's rate changes.
func (n Network) Changes() (moments []time.Duration) {
	for _, change := range n.DownlinkChanges {
		moments = append(moments, change.At)
	}
	return moments
}

// RoundTrip leaves out the jitter.
func (n Network) RoundTrip() time.Duration { return 2 * n.Delay }

// Lossy reports whether the path itself may cause gaps.
func (n Network) Lossy() bool { return n.Loss > 0 || n.Narrow() }

// Narrow reports whether the downlink has a limit at any time.
func (n Network) Narrow() bool { return n.Downlink > 0 || len(n.DownlinkChanges) > 0 }
