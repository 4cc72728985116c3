package plane

import (
	"net/netip"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// finishedHandshakes agrees keys at once in any handshake that another worker has begun.
type finishedHandshakes struct{ idleHandshakes }

func (h *finishedHandshakes) Start(client handshake.Client) handshake.Session {
	if client.Begun != nil {
		client.Agreed(&index.Keys{}, [][]byte{{20}})
	}
	return h
}

// The old owner may have proposed the keys, and been replaced before it heard that they had committed.
func TestASuccessorLogsTheKeysOfAHandshakeOnlyIfItsLogLacksThem(t *testing.T) {
	for _, logged := range []bool{false, true} {
		plane := New(func() time.Duration { return time.Hour }, &finishedHandshakes{}, testKeys{})
		loop := addLoop(plane, &stubSocket{})
		room, part := bareRoom(plane)
		transport := newTransport()
		transport.Unsignalled = true
		h := room.Connect(1, "encoder", transport)
		if logged {
			room.Restore([]Keyed{{Peer: h, Keys: &index.Keys{}, Logged: &logpb.Member{
				Participant: &signalpb.Participant{Id: 1}, Credentials: &logpb.Credentials{Transport: &signalpb.Transport{}},
				Progress: &logpb.Progress{KeyedAt: 2, Slots: index.Initial(index.DefaultSettings(), 0, 0)},
			}}}, true)
		}
		room.Import(&clusterpb.HandoffState{Handshakes: []*clusterpb.Handshake{{Participant: 1, Seed: make([]byte, 32)}}}, nil)
		peerOf(h).path = udp.Path{Remote: netip.MustParseAddrPort("192.0.2.1:1")}
		room.Start()
		room.Nominate(Takeover{})
		for range 3 {
			loop.Pass()
		}
		toLog := false
		for _, event := range part.Owner.(bareOwner).events.Take() {
			_, agreed := event.(Handshaken)
			toLog = toLog || agreed
		}
		if sent := peerOf(h).keying.lastFlight != nil; toLog == logged || sent != logged {
			t.Errorf("with the keys logged %v: they are to be logged %v, and the last flight has gone %v", logged, toLog, sent)
		}
	}
}
