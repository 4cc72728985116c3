package room

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// rememberedCommands is how many commands without an idempotency key are remembered even once no gateway repeats
	// them. Before version.SavedRooms it is the most that a log remembers, of those and again of those with a key.
	rememberedCommands = 8192
	// maxCommands is how many it remembers at most. Further commands wait until the oldest is no longer repeated.
	maxCommands = 1 << 16
	// A gateway repeats a command until its call's deadline, and an app for much longer.
	// A meeting that ends meanwhile keeps its log for that long. A key lapses appRepeats after its meeting's end.
	gatewayRepeats, appRepeats = 15 * time.Second, 10 * time.Minute
)

// commandMemory holds the outcomes of the newest admin commands.
type commandMemory struct {
	plain, keyed []*logpb.Command
	byID         map[uint64]*logpb.Command
	// keyedSize is about what those in keyed take of a snapshot.
	keyedSize         int
	repeatableUntilUs int64
}

func (m *commandMemory) remember(position uint64, meeting epochs.MeetingID, logVersion uint32, entry *logpb.Entry) {
	outcome := &signalpb.Event{Position: position, Kind: entry.Event.GetKind()}
	// The contents may be large or private, and a repeat brings them again.
	switch kind := outcome.Kind.(type) {
	case *signalpb.Event_Message:
		outcome.Kind = RecipientOf(kind.Message)
	case *signalpb.Event_Metadata:
		outcome.Kind = &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{}}
	case *signalpb.Event_Attributes:
		outcome.Kind = &signalpb.Event_Attributes{Attributes: &signalpb.Attributes{Participant: kind.Attributes.Participant}}
	}
	command := &logpb.Command{Id: entry.Command, Outcome: outcome, Digest: entry.Digest}
	if entry.Event == nil || outcome.GetPolicy() != nil || outcome.GetMetadata() != nil { // It may have asked for a meeting.
		command.MeetingId = uint64(meeting)
	}
	repeats := appRepeats
	if entry.Digest == 0 {
		repeats = gatewayRepeats
		if logVersion >= version.SavedRooms {
			command.UntilUs = entry.TimeUs + repeats.Microseconds()
		}
	}
	m.add(command)
	m.repeatableUntilUs = max(m.repeatableUntilUs, entry.TimeUs+repeats.Microseconds())

	for len(m.plain) > rememberedCommands && m.plain[0].UntilUs <= entry.TimeUs {
		delete(m.byID, m.plain[0].Id)
		m.plain = m.plain[1:]
	}
	switch {
	case logVersion < version.SavedRooms:
		for len(m.keyed) > rememberedCommands {
			m.dropOldestKey()
		}
	case logVersion < version.KeyDeadlines || m.keyedSize >= maxKeyed:
		m.dropLapsedKeys(entry.TimeUs)
	}
}

func (m *commandMemory) dropLapsedKeys(nowUs int64) {
	for m.oldestKeyLapsed(nowUs) {
		m.dropOldestKey()
	}
}

func (m *commandMemory) dropOldestKey() {
	delete(m.byID, m.keyed[0].Id)
	m.keyed, m.keyedSize = m.keyed[1:], m.keyedSize-keySize(m.keyed[0])
}

// DropKeys returns the entry that drops the keys which will have lapsed by then, or nil if none needs one.
// Until then a lapsed key still answers repeats, since the room's clock runs on in an outage.
func (s *State) DropKeys(then time.Duration) *logpb.Entry {
	if !s.commands.oldestKeyLapsed(then.Microseconds()) {
		return nil
	}
	return &logpb.Entry{Detail: &logpb.Entry_LapsedThroughUs{LapsedThroughUs: then.Microseconds()}}
}

func (m *commandMemory) add(c *logpb.Command) {
	if lapsed := m.byID[c.Id]; lapsed.GetDigest() != 0 && lapsed.UntilUs != 0 {
		m.keyed, m.keyedSize = slice.Without(m.keyed, lapsed), m.keyedSize-keySize(lapsed)
	}
	m.byID[c.Id] = c
	if c.Digest == 0 {
		m.plain = append(m.plain, c)
	} else {
		m.keyed, m.keyedSize = append(m.keyed, c), m.keyedSize+keySize(c)
	}
}

// keySize allows for the id, the digest, and the time at which the key will lapse.
func keySize(c *logpb.Command) int { return 32 + proto.Size(c.Outcome) }

func (m *commandMemory) oldestKeyLapsed(nowUs int64) bool {
	return len(m.keyed) > 0 && m.keyed[0].UntilUs != 0 && m.keyed[0].UntilUs <= nowUs
}

// TakesCommands reports false while an admin command must wait, because the log could not remember even its refusal.
func (s *State) TakesCommands(now time.Duration) bool {
	return len(s.commands.plain) < maxCommands || s.commands.plain[0].UntilUs <= now.Microseconds()
}

// startLapse sets the time at which the keys of a meeting that is over lapse.
func (m *commandMemory) startLapse(nowUs int64) {
	for _, c := range slices.Backward(m.keyed) {
		if c.UntilUs != 0 {
			break
		}
		c.UntilUs = nowUs + appRepeats.Microseconds() //mutant:key-lifetime
		m.repeatableUntilUs = max(m.repeatableUntilUs, c.UntilUs)
	}
}

// find returns what became of an earlier copy of a command, or nil.
func (m *commandMemory) find(command *clusterpb.Command, now time.Duration) *logpb.Command {
	triedUs := now.Microseconds()
	if isRepeat(command) {
		triedUs = command.FirstTriedUs
	}
	// A call with the same key and no policy has only the second id.
	for _, id := range []uint64{command.Id, command.RestId} {
		first := m.byID[id]
		keyLapsed := first.GetDigest() != 0 && first.UntilUs != 0 && first.UntilUs <= triedUs
		if first != nil && !keyLapsed {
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

// MeetingOf returns the id of the meeting that a command has made or found, or 0.
func (s *State) MeetingOf(command *clusterpb.Command, now time.Duration) epochs.MeetingID {
	return epochs.MeetingID(s.commands.find(command, now).GetMeetingId())
}

func withContents(outcome *signalpb.Event, command *clusterpb.Command) *signalpb.Event {
	outcome, change := proto.CloneOf(outcome), command.Change
	switch kind := outcome.Kind.(type) {
	case *signalpb.Event_Message:
		kind.Message.Topic, kind.Message.Data = change.GetMessage().GetTopic(), change.GetMessage().GetData()
	case *signalpb.Event_Metadata:
		kind.Metadata.Value = cmp.Or(command.GetMetadata(), change.GetMetadata().GetValue())
	case *signalpb.Event_Attributes:
		kind.Attributes.Values = change.GetAttributes().GetValues()
	}
	return outcome
}

// Decide returns the entries that decide an admin command for which there is no Answer. They must commit
// together, and the last is the outcome. Afford may turn that one into a rejection, which then stands alone.
// Every refusal is logged, so that each later copy and repeat of the command gets the same.
func (s *State) Decide(command *clusterpb.Command, afford func([]*logpb.Entry)) []*logpb.Entry {
	entries := s.entriesOfCommand(command)
	last := entries[len(entries)-1]
	afford(entries)
	refusal := last.Event.GetRejected()
	if refusal == nil {
		return entries
	}
	last.Command = command.Id //mutant:log-not-found
	if refusal.RetryAfterMs > 0 && command.Digest != 0 {
		// It is the fate of this attempt's copies, and leaves the key free for the next.
		last.Command, last.Digest = command.Attempt, 0
	}
	return []*logpb.Entry{last}
}

func (s *State) entriesOfCommand(command *clusterpb.Command) []*logpb.Entry {
	if command.Restore != nil {
		return s.restore(command)
	}
	if command.Dispatching != nil {
		return s.entriesOfDispatching(command)
	}
	return s.entriesOfChange(command)
}

func (s *State) entriesOfChange(command *clusterpb.Command) (entries []*logpb.Entry) {
	last := s.Command(command)
	if (command.Metadata != nil || command.RestId != 0) && last.Event.GetRejected() == nil {
		entries = append(entries, last)
		if command.RestId == 0 {
			last.Command, last.Digest = 0, 0
		}
		// The first entry has saved all that is to be saved.
		rest := &clusterpb.Command{Id: cmp.Or(command.RestId, command.Id), Digest: command.Digest}
		if command.Metadata != nil {
			rest.Change = &signalpb.Change{Kind: &signalpb.Change_Metadata{Metadata: &signalpb.Metadata{Value: command.GetMetadata()}}}
		}
		last = s.carryOut(rest, target{meeting: true})
	}
	return append(entries, last)
}

// Command returns the entry that decides an admin command's change.
func (s *State) Command(command *clusterpb.Command) *logpb.Entry {
	on, refusal := s.target(command)
	if refusal != nil {
		return s.fit(&logpb.Entry{Event: Rejection(refusal), Command: command.Id, Digest: command.Digest})
	}
	return s.carryOut(command, on)
}

func (s *State) carryOut(command *clusterpb.Command, on target) (entry *logpb.Entry) {
	switch id := s.byIdentity[command.Identity]; {
	case command.Change == nil:
		entry = &logpb.Entry{Detail: &logpb.Entry_Created{Created: true}}
	case command.Delete && !on.meeting:
		entry = &logpb.Entry{}
	case command.Identity == "":
		entry = s.decide(nil, &signalpb.Grants{Moderate: true}, command.Change)
	case id == 0:
		entry = s.decideAbsent(command.Identity, command.Change)
	default:
		entry = s.decide(nil, &signalpb.Grants{Moderate: true}, about(id, command.Change))
	}
	entry.Command, entry.Digest = command.Id, command.Digest
	if entry.Event.GetRejected() == nil {
		entry.Temporary = command.Create && command.Temporary
		if on.saved {
			entry.Saving, entry.ConfirmsSaved = s.saving(command), s.confirmsSaved(command)
		}
		if command.ExpectedSize != nil {
			s.announce(entry, *command.ExpectedSize)
		}
	}
	return s.fit(entry)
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
