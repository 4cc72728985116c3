package room

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Sealer encrypts under a key that only workers have. The context is
// authenticated, so that the result opens nowhere else.
type Sealer interface {
	Seal(plain, context []byte) []byte
	Open(sealed, context []byte) ([]byte, error)
}

func messageContext(room string, position uint64) []byte {
	return fmt.Appendf(nil, "message %d of %s", position, room)
}

func recipientOf(message *signalpb.AppMessage) *signalpb.Event_Message {
	return &signalpb.Event_Message{Message: &signalpb.AppMessage{To: message.To}}
}

// encode returns an entry's record, with a private message sealed.
func (s *State) encode(room string, position uint64, entry *logpb.Entry, keys Sealer) (*logpb.Record, error) {
	if message := entry.Event.GetMessage(); message.GetTo() != 0 {
		plain, err := proto.Marshal(message)
		if err != nil {
			return nil, err
		}
		entry = proto.CloneOf(entry)
		entry.Event.Kind = recipientOf(message)
		entry.Detail = &logpb.Entry_SealedMessage{SealedMessage: keys.Seal(plain, messageContext(room, position))}
	}
	encoded, err := proto.Marshal(entry)
	return &logpb.Record{Entry: encoded}, err
}

// OpenEvent is EventOf for a worker, which also opens a sealed message.
func OpenEvent(room string, position uint64, record *logpb.Record, keys Sealer) (*signalpb.Event, error) {
	entry, err := EntryOf(position, record)
	if entry.GetSealedMessage() == nil || entry.Event.GetMessage() == nil {
		return entry.GetEvent(), err
	}
	plain, err := keys.Open(entry.GetSealedMessage(), messageContext(room, position))
	if err != nil {
		return nil, fmt.Errorf("position %d: %w", position, err)
	}
	return entry.Event, proto.Unmarshal(plain, entry.Event.GetMessage())
}

// Public returns the part of a log that the admin API may show: the newest
// meeting's records, and of a private message only who sent it to whom.
// A record that does not decode is left for the caller to report.
func Public(log *logpb.Log) *logpb.Log {
	public := &logpb.Log{Room: log.GetRoom(), Claim: log.GetClaim(), First: log.GetFirst(), Records: slices.Clone(log.GetRecords())}
	start := 0
	for i, record := range public.Records {
		entry, _ := EntryOf(public.First+uint64(i), record)
		switch event := entry.GetEvent(); {
		case event.GetMoved().GetStarted():
			start = i
		case event.GetMessage().GetTo() != 0:
			// Rooms of version 1 have the text in the clear.
			event.Kind = recipientOf(event.GetMessage())
			encoded, _ := proto.Marshal(&logpb.Entry{Event: event})
			public.Records[i] = &logpb.Record{Entry: encoded}
		}
	}
	public.First, public.Records = public.First+uint64(start), public.Records[start:]
	return public
}
