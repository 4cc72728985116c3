package plane

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"log/slog"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/roomclock"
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
	s.sent = append(s.sent, udp.Datagram{Data: bytes.Clone(datagram), From: to.Remote})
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
		_, letIn := plane.directory.byAddress.Load(from)
		if answered := len(socket.sent) > 0; answered != want || letIn != want {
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

// A claim may drop a client's keys while it is checking that worker as its standby. A nomination
// would then have the rank of a new transport's, below those of all earlier owners.
func TestAnEarlierOwnersClientIsNotNominatedWithoutKeys(t *testing.T) {
	socket := &echoSocket{}
	now := time.Hour
	plane := New(func() time.Duration { return now }, nil, testKeys{})
	l := addLoop(plane, socket)
	room := plane.NewRoom(RoomConfig{Clock: new(roomclock.Clock), Owner: bareOwner{actor.NewMailbox[Event]()}, Epoch: 2, Settings: index.DefaultSettings, Log: slog.Default()})
	h := room.Connect(1, "ada", newTransport())
	room.Start()
	for _, epoch := range []uint64{1, 2} {
		ufrag := h.Transport.ID.Ufrag(epoch)
		worker := ice.Credentials{Ufrag: ufrag, Password: ice.Passwords(testKeys{}, ufrag)[0]}
		username := stun.NewUsername(ice.ControlledUfrag(worker, ice.Credentials{Ufrag: "ada", Password: rand.Text()}, ice.Suffix{Generation: 1}) + ":ada")
		check := stun.MustBuild(stun.BindingRequest, username, stun.NewShortTermIntegrity(worker.Password))
		socket.input = []udp.Datagram{{Data: check.Raw, From: netip.MustParseAddrPort("192.0.2.1:1")}}
		now += readSpacing
		l.Pass()
		if (len(socket.sent) > 0) != (epoch == 2) {
			t.Errorf("%d datagrams followed a check of epoch %d", len(socket.sent), epoch)
		}
	}
}

// Her gateway has her handshake, and gives her this worker's address under the credentials that she has.
func TestAnEarlierOwnersClientGoesOnWithAHandshakeThatEndsInItsGateway(t *testing.T) {
	for _, atGateway := range []bool{false, true} {
		socket, now := &echoSocket{}, time.Hour
		plane := New(func() time.Duration { return now }, nil, testKeys{})
		l := addLoop(plane, socket)
		room := plane.NewRoom(RoomConfig{Clock: new(roomclock.Clock), Owner: bareOwner{actor.NewMailbox[Event]()}, Epoch: 2, Settings: index.DefaultSettings, Log: slog.Default()})
		transport := newTransport()
		transport.GatewayDTLS = atGateway
		ufrag := room.Connect(1, "ada", transport).Transport.ID.Ufrag(1)
		room.Start()
		check := stun.MustBuild(stun.BindingRequest, stun.NewUsername(ufrag+":ada"), stun.NewShortTermIntegrity(ice.Passwords(testKeys{}, ufrag)[0]))
		socket.input = []udp.Datagram{{Data: check.Raw, From: netip.MustParseAddrPort("192.0.2.1:1")}}
		now += readSpacing
		l.Pass()
		if answered := len(socket.sent) > 0; answered != atGateway {
			t.Errorf("with DTLS at a gateway (%v), %d datagrams follow her check", atGateway, len(socket.sent))
		}
	}
}
