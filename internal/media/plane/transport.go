package plane

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Transport describes a participant's transport.
type Transport struct {
	ID ice.ID
	// Fingerprint is that of the client's certificate.
	Fingerprint []byte
	// Relayed says that the client comes through a relay, and Unsignalled that it is told of no later owner.
	// Either gets the same ICE credentials from every owner. Otherwise they are new for each epoch.
	Relayed, Unsignalled bool
	// Passive says that the client waits for the worker to begin the DTLS handshake.
	Passive bool
	// GatewayDTLS says that the client's DTLS ends in a gateway.
	GatewayDTLS bool
}

// Peer is the owner's handle on one participant's transport.
type Peer struct {
	// These never change.
	ID        uint32
	Identity  string
	Transport Transport
	serial    uint32
	ufrag     string
	// The first of the passwords is the one to give out.
	passwords  []string
	handshakes *rate.Limiter

	// Both sides use these. told is when the client was last sent its Route.
	firstTold, told, heard, heardRTP, reached, checked atomic.Int64
	receivedBytes, sentBytes                           atomic.Uint64

	room *Room
	at   *placement
}

// Connect gives a participant a new transport, which has no keys yet.
func (r *Room) Connect(participant uint32, identity string, t Transport) *Peer {
	return r.connect(&Peer{ID: participant, Identity: identity, Transport: t, handshakes: newHandshakeLimit()})
}

func (r *Room) connect(h *Peer) *Peer {
	epoch := r.config.Epoch
	h.Transport.Relayed = r.plane.relays != nil && (h.Transport.Relayed || r.plane.relays.Only)
	if h.Transport.Relayed || h.Transport.Unsignalled {
		epoch = 0
	}
	h.ufrag = h.Transport.ID.Ufrag(epoch)
	h.passwords, h.room, h.at = ice.Passwords(r.plane.keys, h.ufrag), r, r.place()
	r.transports++
	h.serial = r.transports
	h.at.do(connect{h})
	h.at.add(h)
	if r.started && h.Transport.Relayed {
		h.do(announceFlow{})
	}
	return h
}

// Replace ends the transport, and gives its participant a new one.
func (h *Peer) Replace(t Transport) *Peer {
	h.do(lastStats{})
	h.Disconnect()
	return h.room.connect(&Peer{ID: h.ID, Identity: h.Identity, Transport: t, handshakes: h.handshakes})
}

func (h *Peer) transport() transportID { return transportID{h.ID, h.serial} }

func (h *Peer) do(c peerCommand) { h.at.do(toPeer{h.transport(), c}) }

// Disconnect ends the transport. The participant's tracks stay.
func (h *Peer) Disconnect() {
	h.at.remove(h)
	h.do(disconnect{})
}

// Route returns the way to the transport, and notes that the client is being told of it.
func (h *Peer) Route() *signalpb.Route {
	h.told.Store(int64(h.room.now()))
	h.firstTold.CompareAndSwap(0, h.told.Load())
	route := &signalpb.Route{Addresses: h.room.plane.addresses, IceUfrag: h.ufrag, IcePassword: h.passwords[0]}
	if relays := h.room.plane.relays; relays != nil {
		route.RelayAddresses = relays.Addresses(h.Transport.ID)
		if h.Transport.Relayed {
			route.Addresses = route.RelayAddresses
		}
	}
	return route
}

// Begin starts the media of a transport whose keys have committed. It keeps logged.
func (h *Peer) Begin(keys Handshaken, logged *logpb.Member) {
	h.do(begin{logged, keys.Keys, keys.lastFlight, keys.at})
}

// Subscribe points a slot at a track.
func (h *Peer) Subscribe(sub *signalpb.Subscription) {
	h.at.doRoutine(toPeer{h.transport(), subscribe{sub}})
}

// Listen says whether the participant may receive media. Without that, its slots are cleared.
func (h *Peer) Listen(may bool) { h.do(listen{may}) }

// Vouched takes the participant's count of claims, once the owner's entry into a new history of the store has committed.
func (h *Peer) Vouched(claims uint32) { h.do(vouched{claims}) }

type vouched struct{ claims uint32 }

func (c vouched) apply(p *peer) {
	if p.member != nil && !p.partition.cut {
		p.member.Vouched(c.claims)
	}
}

// Probe sends the client a few RTCP reports in a row.
func (h *Peer) Probe() { h.do(probe{}) }

// Post sends the client a message in its media.
func (h *Peer) Post(message []byte) { h.do(post{message}) }

type post struct{ message []byte }

func (c post) apply(p *peer) {
	if p.member != nil && !p.partition.cut {
		p.member.Post(c.message, p.partition.now())
	}
}

// Confirm takes the client's word that it expects these SSRCs.
func (h *Peer) Confirm(ssrcs []uint32) { h.do(confirm{ssrcs}) }

// ChangeSSRCsPast moves a keyed transport's slots beyond SSRCs that an earlier owner
// told the client of, and then sends an SSRCsChangedPast with the tag.
func (h *Peer) ChangeSSRCsPast(ssrcs []uint32, tag any) {
	h.do(changeSSRCsPast{ssrcs, tag})
}

// ResumeSequence takes a resume, with the last Sequenced that the client was told by any owner.
func (h *Peer) ResumeSequence(announced uint32) { h.do(resumeSequence{announced}) }

// LastHeard is when the client last sent fresh, authentic SRTP or SRTCP, directly or through a drain's relay, or 0.
func (h *Peer) LastHeard() time.Duration { return time.Duration(h.heard.Load()) }

// Reached reports whether the client has passed an ICE check here, or answered a nomination.
func (h *Peer) Reached() bool { return h.reached.Load() != 0 }

// LastRTP is like LastHeard, but leaves out SRTCP.
func (h *Peer) LastRTP() time.Duration { return time.Duration(h.heardRTP.Load()) }

// Checks returns when the client passed its first and its last ICE check here, or 0.
func (h *Peer) Checks() (first, last time.Duration) {
	return time.Duration(h.reached.Load()), time.Duration(h.checked.Load())
}
