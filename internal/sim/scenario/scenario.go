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
	// WarmUpRate is how many of those join in a second. With 0, each generator goes as fast as it can.
	WarmUpRate int
	// Plant has a few people's media withheld after each fault, to show that the verdict would find such gaps.
	Plant   bool
	Cluster Cluster
	Groups  []Group
	// Faults are in the file's order, which need not be that of time.
	Faults []Fault
}

// Cluster is what runs at the start.
type Cluster struct {
	Workers, Gateways, StoreNodes int
	// Relays may be 0. If there are any, all media goes through them.
	Relays int
	// Loops and Capacity are each worker's; 0 leaves them to the simulator.
	Loops, Capacity int
	// TLS is between clients and gateways. With Balancer, clients know one URL.
	TLS, Balancer bool
	// Cells makes each shard a cell. Without a Balancer people then try their room's cell first, but for a share of Strays.
	Cells  bool
	Strays float64
	// Zones is how many there are, unless the hosts name their own.
	Zones int
	// Cores confines each process of a role to that many cores of its own.
	Cores map[Role]int
	// RoundTrip is added between any two servers.
	RoundTrip time.Duration
}

// Shards counts the store's.
func (c Cluster) Shards() int { return max(c.StoreNodes/3, 1) }

// Group describes rooms that are alike but for their size.
type Group struct {
	Name    string
	Count   int
	Size    Size
	Cameras Cameras
	// CamerasOn is nil if people turn their cameras on as they join.
	CamerasOn *Spread
	// Screens is how many people in each room share one. Everybody else watches them all.
	Screens int
	Talkers int
	// OpenMicrophones is how many people in each room send noise while they do not talk.
	OpenMicrophones int
	Tiles           int
	Media           Media
	// WithoutMedia is the share of the rooms, from 0 to 1, whose media is None.
	WithoutMedia float64
	// These are means per participant; 0 is never.
	LayerSwitchEvery, ResubscribeEvery, ChurnEvery time.Duration
	Client                                         Client
	// Joins is nil for a group that is there from the start.
	Joins   *Spread
	Network Network
	// Attributes is how many bytes of them each participant's token carries.
	Attributes int
	Messages   Messages
	// StalledReaders is the share of each room, from 0 to 1, that never reads its signalling.
	StalledReaders float64
	// LiveKit is the share of each room, from 0 to 1, that speaks LiveKit's protocol.
	LiveKit float64
	// Paced publishers encode and send video as a browser does.
	Paced bool
	// VP9 has people play that codec, and send their cameras in it while everybody in the room can.
	VP9 bool
}

// Slots is how many video slots each person has: the tiles for cameras, and then one for each screen.
func (g *Group) Slots() int { return g.Tiles + g.Screens }

// SpeaksLiveKit spreads the share evenly over a room's seats. The first never does, since somebody must have a feed.
func (g *Group) SpeaksLiveKit(seat int) bool {
	const slack = 1e-9
	return seat > 0 && int(float64(seat+1)*g.LiveKit+slack) > int(float64(seat)*g.LiveKit+slack)
}

// Client says how a participant follows a new route.
type Client string

// The kinds of client.
const (
	// Native is the Go client, which checks a route at once, and after a crash sends media behind that check.
	Native Client = "native"
	// SDK is a browser that runs the SDK, and Browser one that lacks the SDK's remedy for a late first check.
	SDK     Client = "sdk"
	Browser Client = "browser"
)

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

// ScreenBitrate is the most that the SDK lets a shared document send.
const ScreenBitrate = 1_000_000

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

// Spread is a part of the measured time, in which people each do something at a random moment.
type Spread struct {
	At, Over time.Duration
}

// DialTrips is how many round trips a connection to a gateway takes: for TCP, for any TLS, and for the upgrade.
func (c Cluster) DialTrips() int {
	if c.TLS {
		return 3
	}
	return 2
}
