package handoff

import (
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

const (
	// Each pre-copy holds what came while the last one crossed, so they shrink. The
	// cut waits for none that is smaller than smallPrecopy bytes, if the link is warm.
	maxPrecopies, smallPrecopy = 4, 128 << 10

	// StateTimeout is how long a successor waits for word from an old owner that the store
	// has not failed. Media flows for most of that wait, so it can be generous.
	StateTimeout = 400 * time.Millisecond
	// coldTrips round trips are added to that, which a large piece needs on a new link. No more than maxRoundTrip is believed of each.
	coldTrips, maxRoundTrip = 6, 250 * time.Millisecond
	// RelaySilence is how long a relay is kept for a client that sends nothing. It outlasts
	// the interval of RTCP reports, which are all that a listener sends.
	RelaySilence = 10 * time.Second
)

// Transfer sends a room's recent packets ahead of its handoff state, whose size is part of the gap.
// It takes rounds of such pre-copies, until the old owner is to stop forwarding, which is called the cut.
type Transfer struct {
	hub     *Hub
	precopy precopy
	rounds  int
}

// Step is what the old owner must do next in a Transfer.
type Step int

// The steps.
const (
	Wait Step = iota
	PrecopyAgain
	Cut
)

// NewTransfer begins a transfer on the stream of a successor's request.
func (h *Hub) NewTransfer(stream Conn) *Transfer {
	return &Transfer{hub: h, precopy: precopy{stream: stream, far: roundTripOf(stream) > farAway}}
}

// Send takes a pre-copy.
func (t *Transfer) Send(parts *clusterpb.Parts) Step {
	t.rounds++
	if proto.Size(parts) > min(t.hub.SmallPrecopy, t.hub.precopies.spare(&t.precopy, t.hub.Now())) {
		t.hub.precopies.add(&t.precopy, parts.Encoded)
		return Wait
	}
	t.precopy.stream.Send(&clusterpb.Handoff{Kind: &clusterpb.Handoff_Precopy{Precopy: parts}})
	return Cut
}

// Answered takes the successor's answer to one piece of a pre-copy.
func (t *Transfer) Answered() Step {
	switch {
	case !t.hub.precopies.answered(&t.precopy, t.hub.Now()):
		return Wait
	case t.rounds < maxPrecopies:
		return PrecopyAgain
	}
	return Cut
}

// KeepAlive keeps the successor waiting while other rooms' pre-copies go first.
func (t *Transfer) KeepAlive() { t.hub.precopies.keepAlive(&t.precopy) }

// End gives up the transfer's share of the worker's window.
func (t *Transfer) End() { t.hub.precopies.drop(&t.precopy) }

// Decode joins the parts of a pre-copy or of a handoff state.
func Decode(parts *clusterpb.Parts) (*clusterpb.HandoffState, error) {
	decoded, errs := make([]clusterpb.HandoffState, len(parts.Encoded)), make([]error, len(parts.Encoded))
	actor.Together(parts.Encoded, func(i int, part []byte) { errs[i] = proto.Unmarshal(part, &decoded[i]) })
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	state := &clusterpb.HandoffState{}
	for i := range decoded {
		part := &decoded[i]
		state.Members, state.Layers = append(state.Members, part.Members...), append(state.Layers, part.Layers...)
		if i == 0 {
			state.TalkerSlots = part.TalkerSlots
		}
		state.Backlogs, state.Tallies = append(state.Backlogs, part.Backlogs...), append(state.Tallies, part.Tallies...)
		state.Handshakes, state.Totals = append(state.Handshakes, part.Handshakes...), append(state.Totals, part.Totals...)
		if part.Demands != nil {
			state.Demands = part.Demands
		}
		if part.Calls != nil {
			state.Calls = part.Calls
		}
	}
	return state, nil
}
