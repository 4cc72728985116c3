package rtc

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client's SCTP is told only of what the room's log has, so that it repeats the rest to the next gateway. Each of her messages
// carries a mark, which says where that would read on. What cannot commit as a message yet goes into a note, as raw chunks.
// Her feed brings both back, to this gateway and to any successor. journal/acknowledging-commits.md has the reasons.

const (
	// noteSize is in bytes, and leaves a note well within what a room takes.
	noteSize = 32 << 10
	// carryInterval is well within the six minutes after which Firefox, like RFC 9260 section 8.1, gives up an association that acknowledges nothing.
	// A chunk waits only for carryWait, since a predecessor may have kept it waiting too.
	carryInterval, carryWait = 4 * time.Minute, 2 * time.Minute
	// maxCarried is in bytes, and holds three full chunks.
	maxCarried = 3500
)

// ledger follows which of the packets that have been read a successor would need.
type ledger struct {
	// open has those from the first that waits for its turn, as they were read.
	open []reading
	// reached lies before the first of those. logged is the last mark that the room has taken.
	reached, logged datachannel.Mark
	// notes has those that may still be needed.
	notes []note
	// carried has the chunks that her tokens keep in place of the log, and carriedAt is when the last was added.
	carried   []*livekitpb.Association_Chunk
	carriedAt time.Time
}

type reading struct {
	// packet is nil once it has been asked for, or dropped.
	packet *livekitpb.DataPacket
	mark   datachannel.Mark
}

type note struct {
	position uint64
	lastTSN  uint32
}

func (l *ledger) read(packet *livekitpb.DataPacket, mark datachannel.Mark) {
	l.open = append(l.open, reading{packet, mark})
}

// pass takes a packet that is being asked for, or dropped.
func (l *ledger) pass(packet *livekitpb.DataPacket) {
	if i := slices.IndexFunc(l.open, func(r reading) bool { return r.packet == packet }); i >= 0 {
		l.open[i].packet = nil
	}
	for len(l.open) > 0 && l.open[0].packet == nil {
		l.reached, l.open = l.open[0].mark, l.open[1:]
	}
}

// writeNote logs what no commit that is under way would let be acknowledged. It returns when to go on, or zero.
func (ms *messages) writeNote(now time.Time) time.Time {
	l, channels := &ms.ledger, ms.from.channels
	underWay := slices.ContainsFunc(ms.outbox.letters, func(l *letter) bool { return !l.lossy })
	if !channels.Withholds || ms.fencing || underWay || channels.Peek() != nil {
		return time.Time{}
	}
	chunks, due := channels.Unkept(now, l.reached, noteSize)
	if chunks == nil && l.reached == l.logged {
		return due
	}
	message := &signalpb.AppMessage{
		Topic: model.NoteTopic, Data: session.Encode(&livekitpb.Association{Incoming: chunks}), To: ms.self.GetId(),
		Mark: uint64(l.reached), Sequence: ms.order.last,
	}
	if !ms.mayAsk(now, len(message.Data)) {
		return ms.paused
	}
	// The room would refuse her packets too, so nothing is lost by acknowledging them.
	refused := func() {
		ms.noteCommitted(&signalpb.Event{Kind: &signalpb.Event_Message{Message: message}, Position: ms.session.Position()})
	}
	ms.outbox.letters = append(ms.outbox.letters, &letter{message: message, refused: refused})
	return time.Time{}
}

// noteCommitted takes one of her own events from the feed, whichever gateway has asked for it.
func (ms *messages) noteCommitted(event *signalpb.Event) {
	l, channels, m := &ms.ledger, ms.from.channels, event.GetMessage()
	ms.outbox.decided = max(ms.outbox.decided, m.GetSequence())
	if m.GetMark() != 0 && !ms.fencing {
		l.logged = datachannel.Mark(m.Mark)
	}
	channels.Settle(datachannel.Mark(m.GetMark()))
	kept := new(livekitpb.Association)
	if m.GetTopic() == model.NoteTopic && m.To == ms.self.GetId() && proto.Unmarshal(m.Data, kept) == nil && len(kept.Incoming) > 0 {
		channels.Keep(ms.now, kept.Incoming)
		l.notes = append(l.notes, note{event.Position, kept.Incoming[len(kept.Incoming)-1].Tsn})
	}
	l.notes = slices.DeleteFunc(l.notes, func(n note) bool { return channels.Settled(n.lastTSN) })
}

// carry keeps the client's SCTP going through a long outage. Her oldest chunk goes into her token, and is acknowledged once she has read that.
func (ms *messages) carry() {
	l, channels := &ms.ledger, ms.from.channels
	if !channels.Stalled(ms.now.Add(-carryWait)) || ms.since(l.carriedAt) < carryInterval {
		return
	}
	oldest, _ := channels.Unkept(ms.now, 0, 1)
	carried := ms.carried()
	if len(carried) == 0 || carried[len(carried)-1].Tsn != oldest[0].Tsn { // Otherwise a lost socket has kept her from reading it.
		carried = append(carried, oldest[0])
	}
	if proto.Size(&livekitpb.Call{Carried: carried}) > maxCarried {
		return
	}
	l.carried = carried
	ms.save()
	ms.whenRead(func() {
		if ms.from.channels == channels {
			l.carriedAt = ms.now
			channels.Keep(ms.now, oldest)
		}
	})
}

// carried returns the chunks that no message in the log has made needless.
func (ms *messages) carried() []*livekitpb.Association_Chunk {
	ms.ledger.carried = slices.DeleteFunc(ms.ledger.carried, func(c *livekitpb.Association_Chunk) bool { return ms.from.channels.Settled(c.Tsn) })
	return ms.ledger.carried
}

// notesFrom returns the position from which a successor must read to have the notes that it needs.
func (ms *messages) notesFrom() uint64 {
	if len(ms.ledger.notes) == 0 {
		return math.MaxUint64
	}
	return ms.ledger.notes[0].position - 1
}
