package webhook

import (
	"bytes"
	"crypto/rand"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestALargeMessageComesInPiecesWithRisingIDs(t *testing.T) {
	// JSON takes six bytes for each of these.
	escaped := func(n int) string { return strings.Repeat("\x01", n) }
	for _, topic := range []string{"chat", escaped(8500)} {
		synctest.Test(t, func(t *testing.T) {
			q, e := start(t, http.StatusOK, &logpb.Log{}, 0)
			e.limit = maxBatchBytes
			data := make([]byte, room.MaxChannelMessage-len(topic))
			_, _ = rand.Read(data) // It never fails.
			q.Add(7, &logpb.Entry{Event: joined(2)})
			q.Add(7, &logpb.Entry{
				Sender: &signalpb.Participant{Identity: escaped(room.MaxIdentity), Name: escaped(room.MaxName)},
				Event:  &signalpb.Event{Position: 3, Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{Topic: topic, Data: data}}},
			})
			q.Add(7, &logpb.Entry{Event: joined(4)})
			time.Sleep(5 * time.Second)
			wantProgress(t, q, 4, 0)
			if handled := e.handled(); len(handled) != len(e.got) || e.tooLarge > 0 {
				t.Errorf("the app handled %d of %d notices, and %d requests were too large", len(handled), len(e.got), e.tooLarge)
			}
			var whole []byte
			pieces := e.got[1 : len(e.got)-1]
			for i, notice := range pieces {
				piece, message := notice.GetPiece(), notice.GetEvent().GetMessage()
				if int(piece.GetNumber()) != i+1 || int(piece.GetOf()) != len(pieces) || message.GetTopic() != topic {
					t.Errorf("piece %d of %d says %v, with a topic of %d bytes", i+1, len(pieces), piece, len(message.GetTopic()))
				}
				whole = append(whole, message.GetData()...)
			}
			if last := pieces[len(pieces)-1].GetId(); !bytes.Equal(whole, data) || last != "0000000000000007-0000000000000003" {
				t.Errorf("the pieces have %d of %d bytes, and end with the id %s", len(whole), len(data), last)
			}
		})
	}
}
