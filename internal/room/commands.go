package room

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// rememberedCommands is how many admin commands a repeat is recognised among. Those
	// with an idempotency key are counted apart, so that the others cannot push them out.
	rememberedCommands = 8192
	// A gateway repeats a command until its call's deadline, and an app for much longer.
	// A meeting that ends meanwhile keeps its log for that long.
	gatewayRepeats, appRepeats = 15 * time.Second, 10 * time.Minute
)

// commandMemory holds the outcomes of the newest admin commands.
type commandMemory struct {
	plain, keyed      []*logpb.Command
	byID              map[uint64]*logpb.Command
	repeatableUntilUs int64
}

func (m *commandMemory) remember(position uint64, entry *logpb.Entry) {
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
	m.add(&logpb.Command{Id: entry.Command, Outcome: outcome, Digest: entry.Digest})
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
	m.byID[c.Id] = c
	if *queue = append(*queue, c); len(*queue) > rememberedCommands {
		delete(m.byID, (*queue)[0].Id)
		*queue = (*queue)[1:]
	}
}

// Answer returns the answer to an admin command that needs no entry, or else nil.
// Such a command is a repeat, or is meant for a meeting that is over.
func (s *State) Answer(command *clusterpb.Command) *signalpb.Event {
	first := s.commands.byID[command.Id]
	switch {
	case first != nil && first.Digest != 0 && command.Digest != 0 && first.Digest != command.Digest:
		return Rejection(refuse(signalpb.Error_CODE_INVALID, "the idempotency key was already used with another body"))
	case first != nil:
		return withContents(first.Outcome, command.Change)
	// Neither is about one meeting: removals outlast theirs.
	case Creates(command), command.Change.GetReadmit() != nil:
		return nil
	case s.Ended(), command.Life != 0 && s.Life().Follows(Epoch(command.Life)):
		return Rejection(refuse(signalpb.Error_CODE_NOT_FOUND, "the room has ended"))
	}
	return nil
}

// Creates reports whether a command asks for a meeting. Older gateways ask with an empty one.
func Creates(command *clusterpb.Command) bool { return command.Create || command.Change == nil }

func withContents(outcome *signalpb.Event, change *signalpb.Change) *signalpb.Event {
	outcome = proto.CloneOf(outcome)
	switch kind := outcome.Kind.(type) {
	case *signalpb.Event_Message:
		kind.Message.Topic, kind.Message.Data = change.GetMessage().GetTopic(), change.GetMessage().GetData()
	case *signalpb.Event_Metadata:
		kind.Metadata.Value = change.GetMetadata().GetValue()
	case *signalpb.Event_Attributes:
		kind.Attributes.Values = change.GetAttributes().GetValues()
	}
	return outcome
}

// Command returns the entry that decides an admin command for which there is no Answer.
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

// aboutAbsent decides a change about somebody who is not in the room. One who has
// left can still be removed, or leaving for a moment would be a way to avoid it.
func (s *State) aboutAbsent(identity string, change *signalpb.Change) *signalpb.Event {
	switch former := s.formers.find(identity); {
	case change.GetLeave() == nil || former == nil || s.removals.bars(identity, former.IssuedUs):
		return Rejection(refuse(signalpb.Error_CODE_NOT_FOUND, "nobody in the room has the identity %.*q", MaxIdentity, identity))
	case !s.removals.hasRoomFor(identity):
		return Rejection(tooManyRemovals())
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
