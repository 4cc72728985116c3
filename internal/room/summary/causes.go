package summary

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The causes of a freeze.
const (
	Link    = "link"
	Sender  = "sender"
	Handoff = "handoff"
	Server  = "server"
	Unknown = "unknown"
)

const (
	// playout allows for a viewer's buffers and her report's way, which put a freeze later than the silence that caused it.
	playout = 300 * time.Millisecond
	// slack is the same for a cause whose time is known less well.
	slack = time.Second
	// remembered bounds a participant's signs of trouble, and her freezes that a later report may overlap.
	remembered = 32
)

// Span is a stretch of the room's clock.
type Span struct{ From, To time.Duration }

func (s Span) length() time.Duration { return s.To - s.From }

func (s Span) overlap(other Span) time.Duration {
	return max(min(s.To, other.To)-max(s.From, other.From), 0)
}

// Sign is something that a worker can see go wrong for a participant.
type Sign uint8

const (
	// CameraSilent is a time when nothing of her unmuted camera came.
	CameraSilent Sign = iota
	// UplinkLossy is one when many of her packets were lost.
	UplinkLossy
	// Unacknowledged is one when she was sent packets and confirmed none.
	Unacknowledged
	// DownlinkBad is one when many packets to her were lost, her link had no room for a tile, or she had no media connection.
	DownlinkBad
	// WorkerBad is one when the worker stood still, or held back her video for its own load.
	WorkerBad
)

type sighting struct {
	Span
	sign Sign
}

// Evidence is a participant's recent signs of trouble. The zero value has none.
type Evidence struct{ sightings []sighting }

// Note adds a sign, as part of the last of its kind if it continues that.
func (e *Evidence) Note(sign Sign, during Span) {
	for i, s := range slices.Backward(e.sightings) {
		if s.sign == sign && during.From <= s.To {
			e.sightings[i].To = max(s.To, during.To)
			return
		}
	}
	e.sightings = slice.Newest(append(e.sightings, sighting{during, sign}), remembered)
}

// cover returns the most of a stretch that one sighting of a sign covers.
func (e *Evidence) cover(sign Sign, stretch Span) (most time.Duration) {
	if e == nil {
		return 0
	}
	for _, s := range e.sightings {
		if s.sign == sign {
			most = max(most, s.overlap(stretch))
		}
	}
	return most
}

// near reports that a sign was seen about the time of a freeze.
func (e *Evidence) near(sign Sign, freeze Span) bool {
	return e.cover(sign, Span{freeze.From - slack, freeze.To}) > 0
}

// Takeover is how the room came to its present owner: from the last one's last sign of life until the claim.
type Takeover struct {
	Span
	Crash bool
}

// Cause returns the likeliest cause of a viewer's freeze. The sender's evidence is nil if it is not known who that was.
// Signs that always freeze a picture come before those that only may.
func Cause(freeze Span, viewer, sender *Evidence, last Takeover) string {
	atHandoff := freeze.From > last.From-slack && freeze.From < last.To+slack
	arrivals := Span{freeze.From - playout, freeze.To}
	silent, deaf := sender.cover(CameraSilent, arrivals), viewer.cover(Unacknowledged, arrivals)
	switch {
	case freeze.To < last.To:
		return Unknown // Only an earlier owner could tell.
	case atHandoff && last.Crash:
		return Handoff
	case viewer.near(WorkerBad, freeze):
		return Server
	case silent > max(deaf, freeze.length()/2):
		return Sender
	case deaf > freeze.length()/2, viewer.near(DownlinkBad, freeze):
		return Link
	case sender.near(UplinkLossy, freeze):
		return Sender
	case atHandoff:
		return Handoff
	}
	return Unknown
}

// Counter counts a viewer's freezes. When her link fails, every tile reports one, and that is one freeze.
type Counter struct{ counted []episode }

// episode is a time in which some tile was always frozen for one cause.
type episode struct {
	Span
	cause string
}

// Count adds a freeze to a tally, less the time that is counted already.
func (c *Counter) Count(into *logpb.Tally, freeze Span, cause, sender string) {
	total, fresh, whole := &signalpb.FreezeTotal{Cause: cause, Count: 1}, freeze.length(), episode{freeze, cause}
	c.counted = slices.DeleteFunc(c.counted, func(e episode) bool {
		if e.cause != cause || e.overlap(freeze) == 0 {
			return false
		}
		total.Count, fresh = 0, fresh-e.overlap(freeze)
		whole.From, whole.To = min(whole.From, e.From), max(whole.To, e.To)
		return true
	})
	c.counted, total.TotalMs = slice.Newest(append(c.counted, whole), remembered), uint32(fresh.Milliseconds())
	listed := &signalpb.Freeze{Began: timestamppb.New(time.UnixMilli(freeze.From.Milliseconds())), LengthMs: uint32(freeze.length().Milliseconds()), Cause: cause}
	if cause == Sender {
		listed.Sender = sender
	}
	into.Freezes = sumFreezes(into.Freezes, &signalpb.Freezes{ByCause: []*signalpb.FreezeTotal{total}, Longest: []*signalpb.Freeze{listed}})
}
