package worker

import (
	"crypto/rand"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// peer is the worker's end of one transport, under one epoch. It belongs to its
// partition, but for the fields that never change.
type peer struct {
	partition *partition
	id        uint32
	identity  string
	// The ICE credentials are new for each epoch, so a check names its owner.
	ufrag, password string
	fingerprint     []byte
	// told is when the client was last sent its Route.
	told atomic.Int64
	// heard and answered are for the owner: see lastHeard and reached.
	heard    atomic.Int64
	answered atomic.Bool

	// path is where to send. A client takes datagrams only from the address that it
	// sent to (RFC 8445 section 7.2.5.2.1), so that is part of it.
	path udp.Path
	// checked are the client's addresses that have passed STUN, oldest first.
	checked []netip.AddrPort
	// mediaAt is when path last brought authentic media.
	mediaAt time.Duration
	// roundTrip is the time from the Route to the first check, which bounds it.
	roundTrip  time.Duration
	pathSwitch *pathSwitch

	// noticed is when a proof of succession was last looked at.
	noticed time.Duration

	handshake  *handshake
	handshakes handshakeAttempts
	// lastFlight is kept to answer a client that did not get it.
	lastFlight [][]byte
	// member is nil until the keys have committed.
	member *forward.Member
	// reviewed is its quality at the last review.
	reviewed forward.Quality
	// paused is what the owner was last told is held back.
	paused []uint32
}

func newPeer(l *partition, id uint32, identity string, fingerprint []byte) *peer {
	return &peer{partition: l, id: id, identity: identity, ufrag: newUfrag(), password: rand.Text(), fingerprint: fingerprint}
}

func newUfrag() string { return rand.Text()[:16] }

// key adds the peer to the forwarder.
func (p *peer) key(logged *logpb.Member, keys *index.Keys) {
	p.member = p.partition.media.Add(logged, keys, p, p.partition.owner.clock())
}

// start begins the media of a transport whose keys have just committed.
func (p *peer) start(logged *logpb.Member, keys *index.Keys, lastFlight [][]byte) {
	p.key(logged, keys)
	p.member.Begin(logged, p.partition.now())
	p.member.GuessRoundTrip(p.roundTrip)
	p.handshake, p.lastFlight = nil, lastFlight
	p.sendLastFlight()
	p.member.Hear(p.partition.now())
}

func (p *peer) close() {
	loop := p.partition.loop
	delete(loop.byUfrag, p.ufrag)
	for _, address := range p.checked {
		p.forget(address)
	}
	if p.handshake != nil {
		p.handshake.cancel()
	}
}

// Buffer implements forward.Path.
func (p *peer) Buffer() []byte { return p.partition.loop.socket.Buffer() }

// Send implements forward.Path. Until a client has found this worker, the old
// owner of a drain is the way to it.
func (p *peer) Send(datagram []byte) {
	if p.path.Remote.IsValid() {
		p.queue(p.path, datagram)
	} else if relay := &p.partition.toPrevious; relay.conn != nil {
		relay.add(p.id, datagram)
	}
}

func (p *peer) sendCopy(datagram []byte) { p.Send(append(p.Buffer(), datagram...)) }

// receiveMedia takes SRTP or SRTCP, and reports whether it was authentic and new.
func (p *peer) receiveMedia(datagram []byte) bool {
	if p.partition.cut {
		p.partition.toNext.add(p.id, datagram)
		return false
	}
	now := p.partition.now()
	if p.member == nil || !p.member.Receive(datagram, now) {
		return false
	}
	if now-p.lastHeard() >= heardPrecision {
		p.heard.Store(int64(now))
	}
	return true
}

// heardPrecision spares most packets an atomic store.
const heardPrecision = 100 * time.Millisecond

// lastHeard is when the peer last brought fresh, authentic SRTP or SRTCP, directly
// or through a drain's relay, or 0. Any goroutine may call it.
func (p *peer) lastHeard() time.Duration { return time.Duration(p.heard.Load()) }

// reached reports whether the client has passed an ICE check here. Any goroutine may call it.
func (p *peer) reached() bool { return p.answered.Load() }

func (p *peer) subscribe(sub *signalpb.Subscription) {
	if p.member != nil {
		p.member.Subscribe(sub)
	}
}

func (p *peer) rotatePast(ssrcs []uint32) {
	p.member.RotatePast(ssrcs)
	p.announceSSRCs()
}

func (p *peer) confirm(ssrcs []uint32) {
	if p.member != nil {
		p.member.Confirm(ssrcs)
		p.announceSSRCs()
	}
}

func (p *peer) announceSSRCs() {
	o := p.partition.owner
	ssrcs, confirm := p.member.SSRCs()
	o.post(func() { o.rotated(p, ssrcs, confirm) })
}

func (p *peer) resumeSequence(announced uint32) {
	if p.member != nil {
		p.member.ResumeSequence(announced)
		p.announceSequence()
	}
}

func (p *peer) announceSequence() {
	if p.member == nil {
		return
	}
	if sequence, news := p.member.SequenceNews(); news {
		o := p.partition.owner
		o.post(func() { o.sequenced(p, sequence) })
	}
}

func (p *peer) announcePaused() {
	if tracks := p.member.Paused(); !slices.Equal(tracks, p.paused) {
		o := p.partition.owner
		p.paused = tracks
		o.post(func() { o.setPaused(o.personOf(p), tracks) })
	}
}

// askForKeys has the client make a new transport, by a Route that has no keys. This
// one goes on meanwhile, as the client may have no way to hear of that.
func (p *peer) askForKeys() {
	o := p.partition.owner
	o.post(func() {
		if person := o.personOf(p); person != nil && o.storeUp() {
			o.log.Warn("a stream cannot be told from a replay", "participant", p.id, "identity", p.identity)
			route := o.routeOf(person)
			route.IceUfrag, route.Keyed = newUfrag(), false
			person.tell(forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: route}}))
		}
	})
}
