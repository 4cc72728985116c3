// These tests run the forwarder against simulated clients and networks, in virtual time.

package media_test

import (
	"bytes"
	"math/rand/v2"
	"time"

	"github.com/pion/srtp/v3"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/linktest"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	start = 1_800_000_000 * time.Second
	ms    = time.Millisecond
	mbit  = 1_000_000

	opus, vp8, vp8RTX   = 111, 96, 97
	redundant           = 63
	levelID, sequenceID = 1, 2
	videoSlots          = 3
)

// call is one room on one worker, whose log commits at once.
type call struct {
	now    time.Duration
	random *rand.Rand
	room   *forward.Room
	epoch  uint64
	peers  []*peer
	tracks []*signalpb.Track
	// stall is a span in which the worker stands still, and ran is when it last did not.
	stall [2]time.Duration
	ran   time.Duration
	// storeDown holds checkpoints back.
	storeDown bool
}

// peer is a client and its path to the worker.
type peer struct {
	*call
	up, down   linktest.Link
	logged     *logpb.Member
	member     *forward.Member
	seal, open *srtp.Context
	keys       index.Keys
	// scripted marks one of a crowd, which is too many to play out: it gets nothing, and says only what a test has it say.
	scripted bool
	sender
	viewer
}

func newCall(seed uint64) *call {
	c := &call{now: start, random: rand.New(rand.NewPCG(seed, 0))}
	c.openRoom()
	return c
}

func (c *call) openRoom() {
	c.epoch++
	c.room = forward.NewRoom(c, index.DefaultSettings(), c.epoch, c.now)
	for _, t := range c.tracks {
		c.room.Publish(t)
	}
}

func (*call) Share(*forward.Packet)                       {}
func (*call) Ask(uint32, int, bool)                       {}
func (*call) ChangingSSRCs(*forward.Member)               { panic("a slot ran out of indexes") }
func (*call) Talking([speaker.TalkerSlots]uint32, uint32) {}

func (p *peer) Buffer() []byte { return make([]byte, 0, 1500) }

func (p *peer) Send(datagram []byte) {
	if p.scripted {
		return
	}
	arrives := p.down.Send(datagram, p.now)
	if kind := datagram[1] & 0x7f; kind == opus || kind == redundant {
		p.audioQueue = max(p.audioQueue, p.down.Drained-p.now)
		if !arrives {
			p.audioDropped++
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newMember(id uint32, now time.Duration) *logpb.Member {
	return &logpb.Member{
		Participant: &signalpb.Participant{Id: id},
		Credentials: &logpb.Credentials{Grants: &signalpb.Grants{Subscribe: true}, Transport: &signalpb.Transport{
			VideoSlots: videoSlots, OpusPayloadType: opus, RedPayloadType: redundant, Vp8PayloadType: vp8, Vp8RtxPayloadType: vp8RTX,
			AudioLevelExtension: levelID, TransportSequenceExtension: sequenceID,
		}},
		Progress: &logpb.Progress{Participant: id, KeyedAt: 1, Slots: index.Initial(index.DefaultSettings(), videoSlots, now.Microseconds())},
	}
}

// join adds a client that is 80 ms away.
func (c *call) join(loss float64) *peer {
	id := uint32(len(c.peers) + 1)
	link := linktest.Link{Queue: 200 * ms, Delay: 40 * ms, Jitter: 5 * ms, Loss: loss, Random: c.random}
	p := &peer{call: c, up: link, down: link, keys: index.Keys(bytes.Repeat([]byte{byte(id)}, index.KeysSize))}
	p.seal = must(srtp.CreateContext(p.keys[:16], p.keys[:12], srtp.ProtectionProfileAeadAes128Gcm))
	p.open = must(srtp.CreateContext(p.keys[:16], p.keys[:12], srtp.ProtectionProfileAeadAes128Gcm))
	p.logged = newMember(id, c.now)
	p.member = c.room.Add(p.logged, p.keys.Derive(), p, c.now)
	p.member.Begin(p.logged, c.now)
	p.member.Hear(c.now)
	c.peers = append(c.peers, p)
	return p
}

func (p *peer) watch(slot int, publisher *peer, layer uint32) {
	sub := &signalpb.Subscription{Slot: uint32(slot), Track: publisher.camera, Layer: layer}
	p.logged.Subscriptions = append(p.logged.Subscriptions, sub)
	p.member.Subscribe(sub)
}

// handOff moves the room to a successor, with a handoff state or as after a crash.
func (c *call) handOff(drain bool) {
	old := c.room
	c.succeed(drain)
	if drain {
		c.room.Import(old.Export(c.now), c.now)
	}
}

// succeed opens the next epoch's room from the log.
func (c *call) succeed(drain bool) {
	c.openRoom()
	for _, p := range c.peers {
		p.logged.Claims++
		if !drain {
			index.Advance(index.DefaultSettings(), p.logged.Progress)
		}
		p.member = c.room.Add(p.logged, p.keys.Derive(), p, c.now)
		if !drain {
			p.member.Begin(p.logged, c.now)
			p.member.Hear(c.now)
		}
	}
}

// run plays the call on, and starts every client's figures afresh.
func (c *call) run(length time.Duration) {
	for _, p := range c.peers {
		p.keyframes, p.requests, p.down.Overflowed = 0, 0, 0
		p.resetFigures()
	}
	for end := c.now + length; c.now < end; c.now += ms {
		for _, p := range c.peers {
			if p.scripted {
				continue
			}
			p.capture()
			for datagram := range p.down.Arrivals(c.now) {
				p.receive(datagram)
			}
			p.report()
		}
		if c.now < c.stall[0] || c.now >= c.stall[1] {
			c.work()
		}
	}
}

// work is one pass of the worker's loop. After a stall it drops its input, as a real one does.
func (c *call) work() {
	stalled := c.ran != 0 && c.now-c.ran > 300*ms
	for _, p := range c.peers {
		for datagram := range p.up.Arrivals(c.now) {
			if !stalled {
				p.member.Receive(datagram, c.now)
			}
		}
	}
	c.ran = c.now
	if stalled {
		c.room.Silence()
	}
	c.room.Flush(c.now)
	if c.now%forward.TickInterval == 0 {
		c.room.Tick(c.now)
	}
	if c.now%time.Second == 0 && !c.storeDown {
		c.checkpoint()
	}
}

func (c *call) checkpoint() {
	for _, news := range c.room.Checkpoint(c.now).GetProgress() {
		p := c.peers[news.Participant-1]
		index.Raise(p.logged.Progress, proto.CloneOf(news).Slots)
		p.logged.Progress.TransportSequence, p.logged.Progress.Downlink = news.TransportSequence, news.Downlink
		p.member.Commit(news)
	}
}
