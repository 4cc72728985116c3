package plane

import (
	"log/slog"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/roomclock"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var (
	ada     = Transport{ID: ice.NewID("room", 1, "ada", 0, nil)}
	adasICE = ice.Credentials{Ufrag: "lantern", Password: "0123456789abcdefghijklmn"}
)

// fromAda returns a datagram of hers.
func fromAda(m *stun.Message) []udp.Datagram {
	return []udp.Datagram{{Data: m.Raw, From: netip.MustParseAddrPort("192.0.2.1:1")}}
}

// adasCheck has the credentials of an epoch.
func adasCheck(epoch uint64) []udp.Datagram { return fromAda(checkOf(ada, epoch)) }

func checkOf(t Transport, epoch uint64) *stun.Message {
	ufrag := t.ID.Ufrag(epoch)
	worker := ice.Credentials{Ufrag: ufrag, Password: ice.Passwords(testKeys{}, ufrag)[0]}
	username := stun.NewUsername(ice.ControlledUfrag(worker, adasICE, ice.Suffix{Generation: uint32(epoch)}) + ":" + adasICE.Ufrag)
	return stun.MustBuild(stun.BindingRequest, stun.TransactionID, username, stun.NewShortTermIntegrity(worker.Password))
}

// take returns the last check that was sent since the last call, and how many checks and keyframe requests were.
func (s *echoSocket) take() (check *stun.Message, checks, requests int) {
	const payloadFeedback = 206
	for _, d := range s.sent {
		if m := (&stun.Message{Raw: d.Data}); m.Decode() == nil && m.Type == stun.BindingRequest {
			check, checks = m, checks+1
		} else if d.Data[1] == payloadFeedback {
			requests++
		}
	}
	s.sent = nil
	return check, checks, requests
}

func adasAnswer(check *stun.Message) []udp.Datagram {
	return fromAda(stun.MustBuild(check, stun.BindingSuccess, stun.NewShortTermIntegrity(adasICE.Password)))
}

// successor stands by for ada, who watches her own camera.
type successor struct {
	echoSocket
	*Plane
	now time.Duration
}

func newSuccessor() *successor {
	s := &successor{now: time.Hour}
	s.Plane = New(func() time.Duration { return s.now }, nil, testKeys{})
	addLoop(s.Plane, &s.echoSocket)
	s.StandBy("room", true, 1, nil)
	return s
}

func (s *successor) run(length time.Duration, input []udp.Datagram) {
	s.input = input
	for end := s.now + length; s.now < end; s.now += ms {
		s.loops[0].Pass()
	}
}

func (s *successor) takeOver(lossy bool) *Peer {
	room := s.NewRoom(RoomConfig{Clock: new(roomclock.Clock), Owner: bareOwner{actor.NewMailbox[Event]()}, Epoch: 2, Settings: index.DefaultSettings, Log: slog.Default()})
	h := room.Connect(1, "ada", ada)
	room.Publish(&signalpb.Track{Id: 1, Participant: 1, Mid: "0", Codec: signalpb.Codec_CODEC_VP8, Layers: []*signalpb.Layer{{Ssrc: 7}}})
	slots := index.Initial(index.DefaultSettings(), 1, 0)
	slots[index.FirstVideo].Mapping = &logpb.Mapping{Lossy: lossy}
	room.Restore([]Keyed{{Peer: h, Ciphers: new(index.Keys).Derive(), Logged: &logpb.Member{
		Participant: &signalpb.Participant{Id: 1}, Claims: 1, Subscriptions: []*signalpb.Subscription{{Track: 1}},
		Credentials: &logpb.Credentials{Grants: &signalpb.Grants{Subscribe: true}, Transport: &signalpb.Transport{VideoSlots: 1, Vp8PayloadType: 96}},
		Progress:    &logpb.Progress{KeyedAt: 1, Slots: slots, CrashedUs: s.now.Microseconds()},
	}}}, false)
	room.Start()
	room.Nominate(Takeover{Claimed: s.now, Proof: []byte("proof")})
	return h
}

// One burst of loss takes a nomination, its copy and the requests behind them.
func TestALossyPublishersFirstFlightIsRepeatedBeforeItsAnswerIsDue(t *testing.T) {
	for lossy, want := range map[bool]int{true: 2, false: 0} {
		s := newSuccessor()
		s.run(80*ms, adasCheck(1))
		check, _, _ := s.take()
		s.run(ms, adasAnswer(check))
		s.takeOver(lossy)
		s.run(5*ms, nil)
		if _, checks, requests := s.take(); checks == 0 || requests != 1 {
			t.Fatalf("the first flight has %d checks and %d keyframe requests", checks, requests)
		}
		s.run(75*ms, nil)
		if _, checks, requests := s.take(); checks != want || requests != want {
			t.Errorf("lossy: %v, and %d checks and %d keyframe requests followed within a round trip", lossy, checks, requests)
		}
	}
}

// She has heard of the crash by then, and restarts ICE from another socket.
func TestMediaDoesNotStartAtACheckThatWasMeantForTheStandby(t *testing.T) {
	for name, next := range map[string]func(*stun.Message) []udp.Datagram{
		"her answer": adasAnswer, "her restart": func(*stun.Message) []udp.Datagram { return adasCheck(2) },
	} {
		s := newSuccessor()
		h := s.takeOver(false)
		s.run(50*ms, adasCheck(1))
		if peerOf(h).member.Live() {
			t.Fatal("media has started")
		}
		nomination, _, _ := s.take()
		s.run(ms, next(nomination))
		if !peerOf(h).member.Live() {
			t.Errorf("media does not start at %s", name)
		}
	}
}

func TestAStandbyWithNoRoomsTimesARoundTripTruly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 30 * ms
		start, socket := time.Now(), &echoSocket{}
		p := New(func() time.Duration { return time.Since(start) }, nil, testKeys{})
		l := addLoop(p, socket)
		l.rest = func(time.Duration) { // Every wait ends here, just before the port is read.
			if len(socket.sent) > 0 && time.Since(start) >= roundTrip {
				check, _, _ := socket.take()
				socket.input = adasAnswer(check)
			}
		}
		p.StandBy("room", true, 1, nil)
		socket.input = adasCheck(1)
		go l.run(t.Context())
		time.Sleep(time.Second)
		if got := p.standby.take(ada.ID, 2).RoundTrip(); got < roundTrip || got > roundTrip+holdLimit {
			t.Errorf("it measured %v", got)
		}
	})
}
