package replica

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Sealer encrypts under a key that only workers have. The context is
// authenticated, so that the result opens nowhere else.
type Sealer interface {
	Seal(plain, context []byte) []byte
	Open(sealed, context []byte) ([]byte, error)
}

func messageContext(name string, position uint64) []byte {
	return fmt.Appendf(nil, "message %d of %s", position, name)
}

// encode returns an entry's record, with a private message sealed.
func encode(name string, position uint64, entry *logpb.Entry, keys Sealer) (*logpb.Record, error) {
	if message := entry.Event.GetMessage(); message.GetTo() != 0 {
		plain, err := proto.Marshal(message)
		if err != nil {
			return nil, err
		}
		entry = proto.CloneOf(entry)
		entry.Event.Kind = room.RecipientOf(message)
		entry.Detail = &logpb.Entry_SealedMessage{SealedMessage: keys.Seal(plain, messageContext(name, position))}
	}
	encoded, err := proto.Marshal(entry)
	return &logpb.Record{Entry: encoded}, err
}

// OpenEvent is EventOf for a worker, which also opens a sealed message.
func OpenEvent(name string, position uint64, record *logpb.Record, keys Sealer) (*signalpb.Event, error) {
	entry, err := room.EntryOf(position, record)
	if entry.GetSealedMessage() == nil || entry.Event.GetMessage() == nil {
		return entry.GetEvent(), err
	}
	plain, err := keys.Open(entry.GetSealedMessage(), messageContext(name, position))
	if err != nil {
		return nil, fmt.Errorf("position %d: %w", position, err)
	}
	return entry.Event, proto.Unmarshal(plain, entry.Event.GetMessage())
}
