package plane

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// idleHandshakes counts the handshakes that begin. None of them ends.
type idleHandshakes struct{ begun int }

func (h *idleHandshakes) Start(handshake.Client) handshake.Session {
	h.begun++
	return h
}

func (*idleHandshakes) Receive([]byte) {}
func (*idleHandshakes) Cancel()        {}

func (*idleHandshakes) Progress() handshake.Progress { return handshake.Progress{} }

func TestANewTransportDoesNotResetTheLimitOnHandshakes(t *testing.T) {
	now, handshakes := time.Hour, &idleHandshakes{}
	plane := New(func() time.Duration { return now }, handshakes, testKeys{})
	socket := &stubSocket{}
	loop := addLoop(plane, socket)
	room, _ := bareRoom(plane)
	h, from := room.Connect(1, "ada", newTransport()), netip.MustParseAddrPort("192.0.2.1:1")
	room.Start()
	reconnect := func(times int, spacing time.Duration) (begun int) {
		handshakes.begun = 0
		for range times {
			now += spacing - readSpacing
			h = h.Replace(newTransport())
			room.each(inTurn(func(*partition) { peerOf(h).passed(udp.Path{Remote: from}, true) }))
			loop.Pass()
			now += readSpacing
			socket.input = []udp.Datagram{{Data: []byte{22}, From: from}}
			loop.Pass()
		}
		return handshakes.begun
	}
	if begun := reconnect(500, 10*ms); begun != 3+4 {
		t.Errorf("%d handshakes began in 5 s", begun)
	}
	now += time.Minute
	loop.Pass()
	if begun := reconnect(3, 10*ms); begun != 3 {
		t.Errorf("%d handshakes of 3 began after a calm", begun)
	}
}

func TestAPassiveClientIsCalledAndItsFirstKeyframeWaitsForItsKeys(t *testing.T) {
	s, handshakes := newStudio(signalpb.Source_SOURCE_CAMERA, 0), &idleHandshakes{}
	s.loop.plane.handshaker = handshakes
	viewer, earlier, transport := s.watch(1), s.peers[presenter], newTransport()
	transport.Passive = true
	h := earlier.handle.Replace(transport)
	for range 2 {
		h.at.do(inTurn(func(*partition) { peerOf(h).passed(earlier.path, true) }))
	}
	s.play(200*ms, 0)
	s.peers[presenter], s.seals[peerOf(h)] = peerOf(h), s.seals[earlier]
	s.play(200*ms, 1)
	h.Begin(Handshaken{Keys: &index.Keys{}, at: s.now}, &logpb.Member{
		Participant: &signalpb.Participant{Id: presenter},
		Credentials: &logpb.Credentials{Transport: &signalpb.Transport{Vp8PayloadType: vp8Type}},
		Progress:    &logpb.Progress{KeyedAt: 2, Slots: index.Initial(index.DefaultSettings(), 0, s.now.Microseconds())},
	})
	s.play(200*ms, 1)
	s.play(100*ms, 0)
	if handshakes.begun != 1 || s.got[viewer.id] != int(s.sequences[1]) {
		t.Errorf("%d handshakes began, and the viewer has %d packets of %d", handshakes.begun, s.got[viewer.id], s.sequences[1])
	}
}

// The Go client sends its hello, or after a handoff its media, without waiting for the answer to its check.
func TestWhatComesRightBehindACheckIsTakenIfThatIsAuthentic(t *testing.T) {
	for _, authentic := range []bool{true, false} {
		handshakes, socket := &idleHandshakes{}, &stubSocket{}
		plane := New(func() time.Duration { return time.Hour }, handshakes, testKeys{})
		loop := addLoop(plane, socket)
		room, _ := bareRoom(plane)
		h, from := room.Connect(1, "ada", newTransport()), netip.MustParseAddrPort("192.0.2.1:1")
		room.Start()
		password := "guess"
		if authentic {
			password = h.passwords[0]
		}
		check := stun.MustBuild(stun.BindingRequest, stun.NewUsername(h.ufrag+":x"), stun.NewShortTermIntegrity(password))
		socket.input = []udp.Datagram{{Data: check.Raw, From: from}, {Data: []byte{22}, From: from}}
		loop.Pass()
		if (handshakes.begun == 1) != authentic {
			t.Errorf("authentic %v: %d handshakes began", authentic, handshakes.begun)
		}
	}
}
