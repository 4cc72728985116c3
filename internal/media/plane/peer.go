package plane

import (
	"net/netip"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/udp"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// peer is the worker's end of one transport, under one epoch. It belongs to its partition.
type peer struct {
	partition *partition
	id        uint32
	// handle is the owner's, but for its atomics and the fields that never change.
	handle *Peer
	// heard and heardRTP are what the handle was last told.
	heard, heardRTP          time.Duration
	receivedBytes, sentBytes byteCount
	// received counts its datagrams since the partition's survey at the time surveyed.
	received int
	surveyed time.Duration
	closed   bool

	// path is where to send. A client takes datagrams only from the address that it
	// sent to (RFC 8445 section 7.2.5.2.1), so that is part of it.
	path udp.Path
	// checked are the client's addresses that have passed STUN, oldest first.
	checked []netip.AddrPort
	// mediaAt is when path last brought authentic media.
	mediaAt time.Duration
	// roundTrip is a first guess: that of a check, or else the time from the Route to the client's first.
	roundTrip  time.Duration
	pathSwitch *pathSwitch
	relay      relayState

	// tunnel is nil unless the client comes through a relay.
	tunnel *tunnelEnd
	// agent is nil unless the client wants to be controlled.
	agent *ice.Agent
	// rank is how many claims its keys have seen.
	rank uint32
	// inDoubt says that the client may know more of its streams than this owner does. It is sent nothing meanwhile.
	inDoubt bool
	// linedUp says that it waits for its turn to be nominated.
	linedUp bool
	// checking says that it is in its partition's list of that name.
	checking bool

	// expected is when the client was last known to want this worker: by a check of its own, or by a fresh claim. It is on the worker's clock.
	expected time.Duration
	// noticed is when a proof of succession was last looked at.
	noticed time.Duration

	// warned is when the owner was last told that the client is unheard.
	warned time.Duration

	keying keying
	// member is nil until the keys have committed.
	member *forward.Member
	// counted is how many packets it had sent and received at the last Stats.
	counted int
	// paused is what the owner was last told is held back.
	paused []uint32
}

func (part *partition) open(h *Peer) {
	p := &peer{partition: part, id: h.ID, handle: h}
	part.peers[p.id], part.byID[h.Transport.ID] = p, p
}

// key adds the peer to the forwarder.
func (p *peer) key(logged *logpb.Member, ciphers *index.Ciphers, now time.Duration) {
	p.member, p.rank = p.partition.media.Add(logged, ciphers, p, now), logged.Claims
}

func (p *peer) begin(c begin) {
	now := p.partition.now()
	p.key(c.logged, c.keys.Derive(), now)
	p.member.Begin(c.logged, now)
	if slots := c.logged.Progress.Slots; slots[len(slots)-1].Ssrc == 0 { // Renewed keys leave the SSRCs to the owner.
		p.partition.Owner.Notify(p.ssrcsChanged())
	}
	p.member.GuessRoundTrip(p.roundTrip)
	p.logAddress()
	p.keying.session, p.keying.lastFlight = nil, c.lastFlight
	p.sendLastFlight()
	// Keys that have waited out an outage may have been given up. If not, the client's next check or packet shows it.
	if p.partition.clock-c.agreed < handshakeTimeout {
		p.member.Hear(now)
		for _, datagram := range p.keying.early {
			p.receiveMedia(datagram)
		}
	}
	p.keying.early = nil
}

// handshakeTimeout is shorter than any client waits for a handshake's last flight.
const handshakeTimeout = time.Second

func (p *peer) remove() {
	delete(p.partition.peers, p.id)
	delete(p.partition.byID, p.handle.Transport.ID)
	p.close()
	if p.member != nil {
		p.member.Remove()
	}
}

func (p *peer) close() {
	p.closed = true
	p.closeTunnel()
	for _, address := range p.checked {
		p.forget(address)
	}
	if p.keying.session != nil {
		p.keying.session.Cancel()
	}
}

// Buffer implements forward.Path.
func (p *peer) Buffer() []byte { return p.partition.loop.buffer() }

// Send implements forward.Path.
func (p *peer) Send(datagram []byte) {
	reachable := p.path.Remote.IsValid() || p.partition.toPrevious.link != nil
	if reachable && p.sentBytes.add(len(datagram)) {
		p.sentBytes.tell(&p.handle.sentBytes)
	}
	p.send(datagram)
}

// send takes any datagram for the client. Until a client has found this worker, the old
// owner of a drain is the way to it.
func (p *peer) send(datagram []byte) {
	if p.path.Remote.IsValid() {
		if p.tunnel != nil {
			datagram = p.tunnel.wrap(datagram)
		}
		p.queue(p.path, datagram)
	} else if relay := &p.partition.toPrevious; relay.link != nil && !p.keep(datagram) {
		relay.add(p.id, datagram) //mutant:relay-to-clients
		p.relay.carried = p.relay.carried || isDTLS(datagram) || forward.IsRTP(datagram)
	}
}

func (p *peer) sendCopy(datagram []byte) { p.send(append(p.Buffer(), datagram...)) }

// receiveMedia takes SRTP or SRTCP, and reports whether it was authentic and new.
func (p *peer) receiveMedia(datagram []byte) bool {
	if p.partition.cut {
		p.relay.heardAfter = p.partition.toNext.stall
		p.partition.toNext.add(p.id, datagram) //mutant:relay-from-clients
		return false
	}
	now := p.partition.now()
	if p.member == nil {
		p.keepEarly(datagram) //mutant:early-media
		return false
	}
	if l := p.partition.loop; l.videoGivesWay && p.member.SendsVideo(datagram) {
		l.plane.meter.overflows.Add(1)
		return false
	}
	if !p.member.Receive(datagram, now) {
		return false
	}
	if p.receivedBytes.add(len(datagram)) {
		p.receivedBytes.tell(&p.handle.receivedBytes)
	}
	if now-p.heard >= heardPrecision {
		p.heard = now
		p.handle.heard.Store(int64(now))
		p.tellBytes()
	}
	if now-p.heardRTP >= heardPrecision && forward.IsRTP(datagram) {
		p.heardRTP = now
		p.handle.heardRTP.Store(int64(now))
		p.handle.room.hearRTP(now)
	}
	return true
}

// heardPrecision spares most packets an atomic store.
const heardPrecision = 100 * time.Millisecond

func (p *peer) subscribe(sub *signalpb.Subscription) {
	if p.member != nil {
		p.member.Subscribe(sub)
	}
}

func (p *peer) probe() {
	if p.member != nil {
		p.member.ReportPromptly(p.partition.now())
	}
}

func (p *peer) listen(may bool) {
	if p.member != nil {
		p.member.Listen(may, p.partition.now())
	}
}

func (p *peer) changeSSRCsPast(ssrcs []uint32, tag any) {
	p.member.ChangeSSRCsPast(ssrcs)
	p.partition.Owner.Notify(p.ssrcsChanged())
	p.partition.Owner.Notify(SSRCsChangedPast{tag})
}

func (p *peer) confirm(ssrcs []uint32) {
	if p.member != nil {
		if !p.partition.cut {
			p.member.ChangeSSRCsPast(ssrcs) // Her resume may have been older than a route that came in the media.
		}
		p.member.Confirm(ssrcs)
		p.partition.Owner.Notify(p.ssrcsChanged())
	}
}

func (p *peer) ssrcsChanged() SSRCsChanged {
	ssrcs, confirm := p.member.SSRCs()
	return SSRCsChanged{p.handle, ssrcs, confirm}
}

func (p *peer) resumeSequence(announced uint32) {
	if p.member != nil {
		p.inDoubt = false
		p.member.ResumeSequence(announced)
		p.announceSequence()
		p.adopt()
	}
}

func (p *peer) announceSequence() {
	if sequence, news := p.member.SequenceNews(); news {
		p.partition.Owner.Notify(Sequenced{p.handle, sequence})
	}
}

func (p *peer) announcePaused() {
	if tracks := p.member.Paused(); !slices.Equal(tracks, p.paused) {
		p.paused = tracks
		p.partition.Owner.Notify(Paused{p.handle, tracks})
	}
}
