package plane

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/pion/rtcp"
	"github.com/pion/srtp/v3"
	"github.com/pion/stun/v4"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// crowd is a room of 1,500 people without media, for which a sharedLoop stands by. They answer its checks at once.
type crowd struct {
	*sharedLoop
	// sent has all that went to them, in order.
	sent []crowdDatagram
	// They all have the same keys.
	seal *srtp.Context
}

type crowdDatagram struct {
	at   time.Duration
	to   int
	kind string
}

const crowdSize = 1500

var crowdsAddress = netip.MustParseAddr("192.0.2.1")

func crowdsTransport(who int) Transport {
	return Transport{ID: ice.NewID("crowd", 1, fmt.Sprint(who), 0, nil)}
}

func newCrowd() *crowd {
	c := &crowd{sharedLoop: newSharedLoop(0), seal: orPanic(srtp.CreateContext(make([]byte, 16), make([]byte, 12), srtp.ProtectionProfileAeadAes128Gcm))}
	c.loop.socket = c
	c.loop.plane.StandBy("crowd", true, 1, nil)
	for who := range crowdSize {
		check := checkOf(crowdsTransport(who), 1)
		c.input = append(c.input, udp.Datagram{Data: check.Raw, From: netip.AddrPortFrom(crowdsAddress, uint16(1+who))})
	}
	c.run(100*ms, func() {})
	c.sent, c.longestWait = nil, 0
	return c
}

func (c *crowd) Queue(to udp.Path, datagram []byte) {
	if to.Remote.Addr() != crowdsAddress {
		c.sharedLoop.Queue(to, datagram)
		return
	}
	c.now += 15 * time.Microsecond
	kind := "probe"
	switch m := (&stun.Message{Raw: datagram}); {
	case isSTUN(datagram) && m.Decode() == nil && m.Type == stun.BindingRequest:
		kind = "nomination"
		c.input = append(c.input, udp.Datagram{Data: adasAnswer(m)[0].Data, From: to.Remote})
	case datagram[1] == 201:
		kind = "report"
	default:
		c.acknowledge(to.Remote, datagram)
	}
	c.sent = append(c.sent, crowdDatagram{c.now, int(to.Remote.Port()) - 1, kind})
}

// acknowledge reports that a probe has come.
func (c *crowd) acknowledge(from netip.AddrPort, probe []byte) {
	block := rtcp.ReceptionReport{SSRC: binary.BigEndian.Uint32(probe[8:]), LastSequenceNumber: uint32(binary.BigEndian.Uint16(probe[2:]))}
	report := rtcp.ReceiverReport{SSRC: uint32(from.Port()), Reports: []rtcp.ReceptionReport{block}}
	c.input = append(c.input, udp.Datagram{Data: orPanic(c.seal.EncryptRTCP(nil, orPanic(report.Marshal()), nil)), From: from})
}

// restore loads the room. The last of its people has been sending.
func (c *crowd) restore(drained bool) *Room {
	room := c.loop.plane.NewRoom(c.small.config)
	room.config.Epoch = 2
	var keyed []Keyed
	for who := range crowdSize {
		logged := &logpb.Member{
			Participant: &signalpb.Participant{Id: uint32(who)}, Claims: 1,
			Credentials: &logpb.Credentials{
				Grants:    &signalpb.Grants{Subscribe: true},
				Transport: &signalpb.Transport{VideoSlots: 2, Vp8PayloadType: vp8Type, OpusPayloadType: opusType, ResumesMedia: true},
			},
			Progress: &logpb.Progress{KeyedAt: 1, Slots: index.Initial(index.DefaultSettings(), 2, 0)},
		}
		if !drained {
			index.Advance(index.DefaultSettings(), logged.Progress)
		}
		if who == crowdSize-1 {
			logged.Progress.Inbound = []*logpb.Inbound{{Ssrc: 7}}
		}
		keyed = append(keyed, Keyed{Peer: room.Connect(uint32(who), "", crowdsTransport(who)), Keys: &index.Keys{}, Logged: logged})
	}
	room.Restore(keyed, drained)
	return room
}

func (c *crowd) crash() {
	room := c.restore(false)
	room.Start()
	room.Nominate(Takeover{Claimed: c.now, Proof: []byte("proof")})
	c.run(4*time.Second, func() {})
}

// untilAllHave returns what was sent until everybody had had a datagram of some kind.
func (c *crowd) untilAllHave(t *testing.T, kind string) []crowdDatagram {
	t.Helper()
	served := map[int]bool{}
	for i, d := range c.sent {
		if d.kind == kind {
			served[d.to] = true
		}
		if len(served) == crowdSize {
			return c.sent[:i+1]
		}
	}
	t.Fatalf("only %d people were sent a %s", len(served), kind)
	return nil
}

// busiest returns the most datagrams of some kind that were sent within 50 ms, from a time on.
func (c *crowd) busiest(kind string, from time.Duration) (most int) {
	counts := map[time.Duration]int{}
	for _, d := range c.sent {
		if d.kind == kind && d.at >= from {
			counts[d.at/(50*ms)]++
			most = max(most, counts[d.at/(50*ms)])
		}
	}
	return most
}

// Bug 4640.
func TestALargeRoomsTakeoverHoldsUpNoOtherRoom(t *testing.T) {
	c := newCrowd()
	c.crash()
	if c.longestWait > 15*ms {
		t.Errorf("the other room's frame waited %v", c.longestWait)
	}
}

// Bug 4641.
func TestATakeoverSendsWhatEndsAGapFirst(t *testing.T) {
	c := newCrowd()
	c.crash()
	if first := c.sent[0]; first.to != crowdSize-1 {
		t.Errorf("person %d was nominated ahead of the publisher", first.to)
	}
	flight := c.untilAllHave(t, "report")
	if each := float64(len(flight)) / crowdSize; each > 2.5 {
		t.Errorf("it took %.1f datagrams a person to reach everybody", each)
	}
	c.untilAllHave(t, "probe")
	if most := c.busiest("probe", flight[len(flight)-1].at); most > 300 {
		t.Errorf("%d probes left within 50 ms", most)
	}
}

// mutePrevious is a drain's old owner that counts the markers, and never sends one back.
type mutePrevious struct{ markers int }

func (l *mutePrevious) Send(m proto.Message) {
	for _, d := range m.(*clusterpb.Handoff).GetRelay().GetDatagrams() {
		if len(d.Data) == 0 {
			l.markers++
		}
	}
}

// Bug 4642.
func TestADrainMovesPeopleWithoutMediaWithoutItsRelay(t *testing.T) {
	c, link := newCrowd(), &mutePrevious{}
	room, state := c.restore(true), &clusterpb.HandoffState{}
	for who := range crowdSize {
		state.Members = append(state.Members, &clusterpb.MemberState{Participant: uint32(who), KeyedAt: 1, Live: true})
	}
	room.Import(state, link)
	room.Start()
	room.Nominate(Takeover{Claimed: c.now})
	began := c.now
	c.run(2*time.Second, func() {})
	flight := c.untilAllHave(t, "report")
	nominations := len(slices.DeleteFunc(slices.Clone(c.sent), func(d crowdDatagram) bool { return d.kind != "nomination" }))
	if took := flight[len(flight)-1].at - began; took > 60*ms || link.markers > 0 || nominations > crowdSize {
		t.Errorf("it took %v, %d markers and %d nominations", took, link.markers, nominations)
	}
	if most := c.busiest("report", began+time.Second); most > crowdSize*2/3 {
		t.Errorf("a second later, %d reports leave together", most)
	}
}
