package forward

import (
	"iter"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
)

// overdueStep is how far a transport-wide sequence may run ahead of its copies before that is mended at once.
// A viewer of many tiles would otherwise pass index.TransportJump between two checkpoints.
const overdueStep = index.TransportStep + index.TransportStep/8

// announcement is the transport-wide sequence as the member's client knows it.
// The log's copy stands still while the store is down, and this one does not.
type announcement struct {
	sequence uint32
	// awaited says that a crash left the member with only the log's copy.
	awaited bool
	// asked says that the member's slots are silent until its client has named its own copy.
	asked bool
}

// Members yields the room's members, in a fixed order.
func (r *Room) Members() iter.Seq[*Member] { return slices.Values(r.members) }

// SequenceNews returns the transport-wide sequence, and whether to announce it.
func (m *Member) SequenceNews() (uint32, bool) {
	news := m.out.sequence-m.out.announcement.sequence >= index.TransportStep
	if news {
		m.out.announcement.sequence = m.out.sequence
	}
	return m.out.sequence, news
}

// TakeOverdue reports whether SequenceNews or OverdueCheckpoint has been needed at once, since the last call.
func (r *Room) TakeOverdue() (overdue bool) {
	overdue, r.overdue = r.overdue, false
	return overdue
}

// OverdueCheckpoint is Checkpoint for nothing but the sequences that are overdue, and the streams that have just begun or resumed.
func (r *Room) OverdueCheckpoint(now time.Duration) *logpb.Checkpoint {
	var all []*logpb.Progress
	for _, m := range r.members {
		var streams []*logpb.Inbound
		for _, in := range m.sources.inbound {
			if !in.urgent() {
				continue
			}
			if news := in.progress(now); news != nil {
				streams = append(streams, news)
			}
		}
		if o := &m.out; streams != nil || o.sequence-o.loggedSequence >= overdueStep {
			o.loggedSequence = o.sequence
			all = append(all, &logpb.Progress{
				Participant: m.id, KeyedAt: m.keyedAt, Inbound: streams, TransportSequence: o.sequence, Downlink: uint32(m.downlink.logged),
			})
		}
	}
	if all == nil {
		return nil
	}
	return &logpb.Checkpoint{Progress: all}
}

// ResumeSequence takes what earlier owners announced, or 0, before the first packet after a crash.
func (m *Member) ResumeSequence(announced uint32) {
	if next := announced + index.TransportJump; m.out.announcement.awaited && announced != 0 && int32(next-m.out.sequence) > 0 {
		m.out.sequence = next
	}
	m.out.announcement.awaited, m.out.announcement.asked = false, false
}

// RenewAll stands in for a resume that has not come. The client may know of SSRCs and of a sequence that the log lacks,
// so every slot waits for a fresh SSRC, which the client confirms together with its sequence.
func (m *Member) RenewAll() {
	for s := range m.slots.media() {
		s.renew()
	}
	m.out.announcement.awaited, m.out.announcement.asked = true, true
}

// ConfirmUnsignalled is Confirm by way of ICE. announced is the highest sequence that the client was told of.
func (m *Member) ConfirmUnsignalled(ssrcs []uint32, announced uint32) {
	if m.out.announcement.asked {
		m.ResumeSequence(announced) //mutant:sequence-by-check
	}
	m.Confirm(ssrcs)
}
