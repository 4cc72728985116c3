package plane

import (
	"crypto/sha256"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/udp"
)

type testKeys struct{}

func (testKeys) MACs(message []byte) [][sha256.Size]byte {
	return [][sha256.Size]byte{sha256.Sum256(message)}
}

var transports atomic.Uint64

func newTransport() Transport { return Transport{ID: ice.NewID("", 0, "", transports.Add(1), nil)} }

// echoSocket keeps what a loop sends.
type echoSocket struct {
	stubSocket
	sent []udp.Datagram
}

func (s *echoSocket) Queue(to udp.Path, datagram []byte) {
	s.sent = append(s.sent, udp.Datagram{Data: datagram, From: to.Remote})
}

// Only a Binding request that was signed with the password is answered, and lets
// its address in. With sign set, the input is the part that gets signed.
func FuzzCheck(f *testing.F) {
	transport := newTransport()
	ufrag := transport.ID.Ufrag(0)
	password := ice.Passwords(testKeys{}, ufrag)[0]
	integrity := stun.NewShortTermIntegrity(password)
	for _, setters := range [][]stun.Setter{
		{stun.BindingRequest, stun.NewUsername(ufrag + ":x")},
		{stun.BindingRequest, stun.NewUsername(ufrag + ":x"), stun.RawAttribute{Type: stun.AttrUseCandidate}},
		{stun.BindingRequest, stun.NewUsername(ufrag + ":x"), stun.NewShortTermIntegrity("guess"), stun.Fingerprint},
		{stun.BindingRequest, stun.NewUsername(ufrag + ":x"), stun.RawAttribute{Type: stun.AttrMessageIntegritySHA256}},
		{stun.BindingRequest, stun.NewUsername("other:x")},
		{stun.BindingSuccess, stun.NewUsername(ufrag + ":x")},
	} {
		f.Add(stun.MustBuild(setters...).Raw, false)
		f.Add(stun.MustBuild(setters...).Raw, true)
	}
	from := netip.MustParseAddrPort("192.0.2.1:1")
	f.Fuzz(func(t *testing.T, datagram []byte, sign bool) {
		request := &stun.Message{Raw: append([]byte{}, datagram...)}
		signed := sign && request.Decode() == nil && !request.Contains(stun.AttrMessageIntegrity)
		if signed {
			request.Raw = request.Raw[:20+request.Length]
			signed = integrity.AddTo(request) == nil
		}
		// A signature that follows MESSAGE-INTEGRITY-SHA256 must be ignored (RFC 8489, section 14.6).
		signed = signed && !request.Contains(stun.AttrMessageIntegritySHA256)
		username, _ := request.Get(stun.AttrUsername)
		named := string(username) == ufrag || len(username) > len(ufrag) && string(username[:len(ufrag)+1]) == ufrag+":"
		want := signed && named && request.Type == stun.BindingRequest && request.Raw[0] < 4

		socket := &echoSocket{}
		plane := New(func() time.Duration { return time.Hour }, nil, testKeys{})
		l := addLoop(plane, socket)
		room, part := bareRoom(plane)
		part.open(&Peer{Transport: transport, ufrag: ufrag, passwords: []string{password}})
		room.Start()
		plane.directory.addTransport(transport.ID, part)
		socket.input = []udp.Datagram{{Data: request.Raw, From: from}}
		l.Pass()
		if answered, letIn := len(socket.sent) > 0, plane.directory.byAddress[from].peer != nil; answered != want || letIn != want {
			t.Fatalf("answered: %v, let in: %v, want %v", answered, letIn, want)
		}
		if want {
			answer := &stun.Message{Raw: socket.sent[0].Data}
			if answer.Decode() != nil || integrity.Check(answer) != nil || answer.TransactionID != request.TransactionID || socket.sent[0].From != from {
				t.Fatalf("the answer is %v", answer)
			}
		}
	})
}
