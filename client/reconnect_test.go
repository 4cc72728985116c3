package client

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAReportFollowsEachAnsweredCheckUntilTheWorkerIsHeard(t *testing.T) {
	for name, move := range map[string]func(*rig){
		"Rebind":                   func(r *rig) { _ = r.Rebind() },
		"media stops":              func(r *rig) { r.arrive(r.audio(1, 1), r.audio(1, 2)); time.Sleep(1500 * time.Millisecond) },
		"a quiet worker is missed": func(r *rig) { r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC}); time.Sleep(beatInterval) },
	} {
		inCall(t, func(r *rig) {
			reports := func() int {
				r.takeDatagrams(isRTCP)
				r.answerCheck(1)
				return len(takeRTCP[*rtcp.ReceiverReport](r))
			}
			move(r)
			for try := range 2 {
				if reports() != 1 {
					r.t.Errorf("%s: no report follows answer %d", name, try)
				}
				time.Sleep(beatInterval)
			}
			r.sendRTCP(&rtcp.ReceiverReport{SSRC: audioSSRC})
			if reports() != 0 {
				r.t.Errorf("%s: reports go on after the worker was heard", name)
			}
		})
	}
}

// loseUDP has a client find that only its path is lost, and returns its request for a relayed transport.
func (r *rig) loseUDP() *signalpb.Request {
	route := routeOf(1)
	route.Keyed, route.RelayAddresses = true, []string{"127.0.0.1:0"}
	tell := func() { r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}}) }
	tell()
	r.arrive(r.audio(1, 1), r.audio(1, 2))
	time.Sleep(probeAfter + silence)
	route.Probed = true
	tell()
	r.conn().take()
	time.Sleep(probeMargin)
	return r.one().GetRequest()
}

func TestATransportIsKeptWhileTheRoomRefusesAnother(t *testing.T) {
	inCall(t, func(r *rig) {
		r.refuse(r.loseUDP().GetCounter())
		r.arrive(r.audio(1, 3))
		r.wantGiven("epoch 1 frame 1", "epoch 1 frame 2", "epoch 1 frame 3")
		r.conn().take()
		time.Sleep(firstBackoff)
		if len(r.conn().take()) > 0 {
			r.t.Error("the client still asks for another transport")
		}
	})
}

func TestATalkerWhoseUplinkAloneIsBlockedTurnsToARelay(t *testing.T) {
	const limit = 1600 * time.Millisecond // The rest of 2 s is for the new connection.
	inCall(t, func(r *rig) {
		route := routeOf(1)
		route.Keyed, route.RelayAddresses = true, []string{"127.0.0.1:0"}
		tell := func() { r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}}) }
		tell()
		route.Probed = true
		voice := r.publish(microphone)
		for index := range uint64(limit / (20 * time.Millisecond)) {
			must(0, voice.Write(Sample{Data: []byte{0xf8, 0xff, 0xfe}, Time: time.Duration(index) * 20 * time.Millisecond}))
			r.arrive(r.audio(1, 1+index))
			time.Sleep(20 * time.Millisecond)
			for _, m := range r.conn().take() {
				if m.GetReport().GetProbe() {
					tell()
				} else if m.GetRequest().GetChange().GetReconnect().GetRelayed() {
					return
				}
			}
		}
		r.t.Errorf("after %v she has asked for no relay", limit)
	})
}

// Her relay may have failed with her worker, and only SRTP or SRTCP moves her to another.
func TestAListenerShowsWhereSheIsWhenHerRelayedRoomHasANewOwner(t *testing.T) {
	inCall(t, func(r *rig) {
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		time.Sleep(silence / 2)
		route := routeOf(1)
		route.Keyed, route.RelayAddresses = true, route.Addresses
		r.attachWith(2, route, false)
		r.takeDatagrams(isRTCP)
		r.answerCheck(1)
		if len(r.takeDatagrams(isRTCP)) == 0 {
			r.t.Error("no report follows the answer to her check")
		}
	})
}

func TestTheApplicationHearsWhenATransportIsGivenUp(t *testing.T) {
	states := make(chan error, 8)
	inCall(t, func(r *rig) {
		route := &signalpb.Route{Transport: r.loseUDP().GetCounter(), IceUfrag: "relayed"}
		if <-states != nil || len(states) > 0 {
			r.t.Error("the connection is said to be down before it is replaced")
		}
		r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Route{Route: route}})
		if len(states) != 1 || <-states == nil || r.Stats().Reconnects != 1 {
			r.t.Error("the connection is not said to be down, or was not replaced")
		}
	}, func(cfg *Config) { cfg.OnMediaState = func(err error) { states <- err } })
}

func TestARelayIsDialledAgainAfterItsConnectionEnds(t *testing.T) {
	relay := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer func() { _ = relay.Close() }()
	socket := must(listenTCP(func([]byte, netip.AddrPort) {}))
	defer func() { _ = socket.Close() }()
	for accepted, deadline := 0, time.Now().Add(10*time.Second); accepted < 3; {
		if time.Now().After(deadline) {
			t.Fatalf("the relay was dialled %d times", accepted)
		}
		socket.Send([][]byte{stun.MustBuild(stun.BindingRequest).Raw}, netip.MustParseAddrPort(relay.Addr().String()))
		_ = relay.SetDeadline(time.Now().Add(firstRetry))
		if conn, err := relay.Accept(); err == nil {
			accepted++
			_ = conn.Close()
		}
	}
}

func TestASilentRelayIsDialledAgainUnderTheSameKeys(t *testing.T) {
	inCall(t, func(r *rig) {
		var first *transport
		// With no candidates, the new socket has nothing real to dial.
		r.step(func(time.Duration) { first, r.transport.overTCP, r.transport.ice.candidates = r.transport, true, nil })
		r.arrive(r.audio(1, 1), r.audio(1, 2))
		for _, want := range []bool{false, true} {
			time.Sleep(quietAfter * 2 / 3)
			r.step(func(time.Duration) {
				if _, fresh := r.transport.socket.(*tcpSocket); fresh != want || r.transport != first {
					r.t.Errorf("the socket is new: %v, want %v on the same transport", fresh, want)
				}
			})
		}
	})
}
