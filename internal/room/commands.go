package room

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// rememberedCommands is how many admin commands a repeat is recognised among. Those
	// with an idempotency key are counted apart, so that the others cannot push them out.
	rememberedCommands = 8192
	// A gateway repeats a command until its call's deadline, and an app for much longer.
	// A meeting that ends meanwhile keeps its log for that long. A key lapses appRepeats after its meeting's end.
	gatewayRepeats, appRepeats = 15 * time.Second, 10 * time.Minute
)

// commandMemory holds the outcomes of the newest admin commands.
type commandMemory struct {
	plain, keyed      []*logpb.Command
	byID              map[uint64]*logpb.Command
	repeatableUntilUs int64
}

func (m *commandMemory) remember(position uint64, life Life, entry *logpb.Entry) {
	outcome := &signalpb.Event{Position: position, Kind: entry.Event.GetKind()}
	// The contents may be large or private, and a repeat brings them again.
	switch kind := outcome.Kind.(type) {
	case *signalpb.Event_Message:
		outcome.Kind = recipientOf(kind.Message)
	case *signalpb.Event_Metadata:
		outcome.Kind = &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{}}
	case *signalpb.Event_Attributes:
		outcome.Kind = &signalpb.Event_Attributes{Attributes: &signalpb.Attributes{Participant: kind.Attributes.Participant}}
	}
	command := &logpb.Command{Id: entry.Command, Outcome: outcome, Digest: entry.Digest}
	if entry.Event == nil || outcome.GetPolicy() != nil || outcome.GetMetadata() != nil { // It may have asked for a meeting.
		command.Life = uint64(life)
	}
	m.add(command)
	repeats := gatewayRepeats
	if entry.Digest != 0 {
		repeats = appRepeats
	}
	m.repeatableUntilUs = max(m.repeatableUntilUs, entry.TimeUs+repeats.Microseconds())
}

func (m *commandMemory) add(c *logpb.Command) {
	queue := &m.plain
	if c.Digest != 0 {
		queue = &m.keyed
	}
	if lapsed := m.byID[c.Id]; lapsed.GetUntilUs() != 0 {
		m.keyed = slice.Without(m.keyed, lapsed)
	}
	m.byID[c.Id] = c
	if *queue = append(*queue, c); len(*queue) > rememberedCommands {
		delete(m.byID, (*queue)[0].Id)
		*queue = (*queue)[1:]
	}
}

// startLapse sets the time at which the keys of a meeting that is over lapse.
func (m *commandMemory) startLapse(nowUs int64) {
	for _, c := range slices.Backward(m.keyed) {
		if c.UntilUs != 0 {
			break
		}
		c.UntilUs = nowUs + appRepeats.Microseconds()
		m.repeatableUntilUs = max(m.repeatableUntilUs, c.UntilUs)
	}
}

// find returns what became of an earlier copy of a command, or nil.
func (m *commandMemory) find(command *clusterpb.Command, now time.Duration) *logpb.Command {
	// A call with the same key and no policy has only the second id.
	for _, id := range []uint64{command.Id, command.RestId} {
		if first := m.byID[id]; first != nil && (first.UntilUs == 0 || now.Microseconds() < first.UntilUs) {
			return first
		}
	}
	return m.byID[command.Attempt]
}

// Answer returns the answer that the log has for an admin command, or nil if it is yet to be decided.
func (s *State) Answer(command *clusterpb.Command, now time.Duration) *signalpb.Event {
	switch first := s.commands.find(command, now); {
	case first == nil:
		return nil
	case first.Digest != 0 && command.Digest != 0 && first.Digest != command.Digest:
		return Rejection(refuse(signalpb.Error_CODE_INVALID, "the idempotency key was already used with another body"))
	default:
		return withContents(first.Outcome, command)
	}
}

// LifeOf returns the life of the meeting that a command has made or found, or 0.
func (s *State) LifeOf(command *clusterpb.Command, now time.Duration) Life {
	return Life(s.commands.find(command, now).GetLife())
}

// misses returns the refusal of a command that has no meeting to act on, or else nil.
func (s *State) misses(command *clusterpb.Command, now time.Duration) *signalpb.Error {
	switch readmit := command.Change.GetReadmit(); {
	case Creates(command):
	// A removal outlasts its meeting, so it can be lifted in any later one, or between them.
	case readmit != nil && (s.isFor(command, now) || command.LifeImplied && !s.removals.since(readmit.Identity, command.FirstTriedUs)):
	case s.Ended():
		return refuse(signalpb.Error_CODE_NOT_FOUND, "the room has no meeting")
	case !s.isFor(command, now):
		return refuse(signalpb.Error_CODE_NOT_FOUND, "the call is for an earlier meeting than the one that is running")
	}
	return nil
}

// isFor reports whether a command is meant for the present meeting, or for the time since the last one ended.
// The people whom a new era put out come back by themselves, so one that names neither a meeting nor a track follows them.
func (s *State) isFor(command *clusterpb.Command, now time.Duration) bool {
	life, namesTrack := Epoch(command.Life), command.Change.GetMute() != nil || command.Change.GetUnpublish() != nil
	return !s.boundary.follows(command) && (life == 0 || !s.Life().Follows(life) || command.LifeImplied && !namesTrack && s.succeeds(life, now))
}

// boundary is where a meeting last began or ended. A new era's end and start do not count, since the meeting goes on.
type boundary struct {
	position uint64
	timeUs   int64
}

// follows reports whether the boundary came after a command's first try.
func (b boundary) follows(command *clusterpb.Command) bool {
	if command.Position != 0 {
		return b.position > command.Position
	}
	return command.FirstTriedUs != 0 && b.timeUs > command.FirstTriedUs
}

// Creates reports whether a command asks for a meeting. Older gateways ask with an empty one.
func Creates(command *clusterpb.Command) bool { return command.Create || command.Change == nil }

func withContents(outcome *signalpb.Event, command *clusterpb.Command) *signalpb.Event {
	outcome, change := proto.CloneOf(outcome), command.Change
	switch kind := outcome.Kind.(type) {
	case *signalpb.Event_Message:
		kind.Message.Topic, kind.Message.Data = change.GetMessage().GetTopic(), change.GetMessage().GetData()
	case *signalpb.Event_Metadata:
		kind.Metadata.Value = cmp.Or(command.Metadata, change.GetMetadata().GetValue())
	case *signalpb.Event_Attributes:
		kind.Attributes.Values = change.GetAttributes().GetValues()
	}
	return outcome
}

// Decide returns the entries that decide an admin command for which there is no Answer. They must commit
// together, and the last is the outcome. Afford may turn that one into a rejection, which then stands alone.
// Every refusal is logged, so that each later copy and repeat of the command gets the same.
func (s *State) Decide(command *clusterpb.Command, now time.Duration, afford func(*logpb.Entry)) []*logpb.Entry {
	if refusal := s.misses(command, now); refusal != nil {
		return []*logpb.Entry{{Event: Rejection(refusal), Command: command.Id, Digest: command.Digest}}
	}
	var entries []*logpb.Entry
	last := s.Command(command)
	if (command.Metadata != "" || command.RestId != 0) && last.Event.GetRejected() == nil {
		if entries = append(entries, last); command.RestId == 0 {
			last.Command, last.Digest = 0, 0
		}
		rest := &clusterpb.Command{Id: cmp.Or(command.RestId, command.Id), Digest: command.Digest}
		if command.Metadata != "" {
			rest.Change = &signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: command.Metadata}}}
		}
		last = s.Command(rest)
	}
	afford(last)
	refusal := last.Event.GetRejected()
	if refusal == nil {
		return append(entries, last)
	}
	if last.Command = command.Id; refusal.RetryAfterMs > 0 && command.Digest != 0 {
		// It is the fate of this attempt's copies, and leaves the key free for the next.
		last.Command, last.Digest = command.Attempt, 0
	}
	return []*logpb.Entry{last}
}

// Command returns the entry that decides an admin command's change.
func (s *State) Command(command *clusterpb.Command) (entry *logpb.Entry) {
	switch id := s.byIdentity[command.Identity]; {
	case command.Change == nil:
		entry = &logpb.Entry{Detail: &logpb.Entry_Created{Created: true}}
	case command.Identity == "":
		entry = s.decide(nil, &signalpb.Grants{Moderate: true}, command.Change)
	case id == 0:
		entry = &logpb.Entry{Event: s.aboutAbsent(command.Identity, command.Change)}
	default:
		entry = s.decide(nil, &signalpb.Grants{Moderate: true}, about(id, command.Change))
	}
	entry.Command, entry.Digest = command.Id, command.Digest
	return entry
}

// aboutAbsent decides a change about somebody who is not in the room. A guest can be removed,
// and so can one who has left, or leaving for a moment would be a way to avoid it.
func (s *State) aboutAbsent(identity string, change *signalpb.Change) *signalpb.Event {
	guest, former := s.entrance.find(identity), s.former(identity)
	switch {
	case change.GetLeave() == nil || guest == nil && (former == nil || former.Removed && bars(s.removals[identity], former.IssuedUs)):
		return Rejection(refuse(signalpb.Error_CODE_NOT_FOUND, "nobody in the room has the identity %s", quoted(identity)))
	case !s.removals.hasRoomFor(identity):
		return Rejection(tooManyRemovals())
	case guest != nil:
		return guestEntry(guest.Guest, signalpb.Guest_STATE_DENIED).Event
	}
	return &signalpb.Event{Kind: &signalpb.Event_Barred{Barred: &signalpb.Barred{Identity: identity}}}
}

// about returns a copy of a change with its participant filled in.
func about(id uint32, change *signalpb.Change) *signalpb.Change {
	change = proto.CloneOf(change)
	switch kind := change.Kind.(type) {
	case *signalpb.Change_Leave:
		kind.Leave.Participant = id
	case *signalpb.Change_Attributes:
		kind.Attributes.Participant = id
	case *signalpb.Change_Grants:
		kind.Grants.Participant = id
	case *signalpb.Change_Message:
		kind.Message.To = id
	}
	return change
}
