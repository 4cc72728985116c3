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
	// Lasting asks for the same ICE credentials from every owner. Otherwise they are new for each epoch.
	Lasting bool
}

// Peer is the owner's handle on one participant's transport.
type Peer struct {
	// These never change.
	ID              uint32
	Identity        string
	Transport       Transport
	serial          uint32
	ufrag, password string
	handshakes      *rate.Limiter

	// Both sides use these. told is when the client was last sent its Route.
	told, heard, heardRTP, reached, checked atomic.Int64

	room *Room
	at   *placement
}

// Connect gives a participant a new transport, which has no keys yet.
func (r *Room) Connect(participant uint32, identity string, t Transport) *Peer {
	return r.connect(&Peer{ID: participant, Identity: identity, Transport: t, handshakes: newHandshakeLimit()})
}

func (r *Room) connect(h *Peer) *Peer {
	epoch := r.config.Epoch
	if h.Transport.Lasting {
		epoch = 0
	}
	h.ufrag = h.Transport.ID.Ufrag(epoch)
	h.password, h.room, h.at = ice.Passwords(r.plane.keys, h.ufrag)[0], r, r.place()
	r.transports++
	h.serial = r.transports
	h.at.do(connect{h})
	h.at.add(h)
	return h
}

// Replace ends the transport, and gives its participant a new one.
func (h *Peer) Replace(t Transport) *Peer {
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
	return &signalpb.Route{Addresses: h.room.plane.addresses, IceUfrag: h.ufrag, IcePassword: h.password}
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

// Confirm takes the client's word that it expects these SSRCs.
func (h *Peer) Confirm(ssrcs []uint32) { h.do(confirm{ssrcs}) }

// RotatePast moves a keyed transport's slots beyond SSRCs that an earlier owner
// told the client of, and then sends a RotatedPast with the tag.
func (h *Peer) RotatePast(ssrcs []uint32, tag any) {
	h.do(rotatePast{ssrcs, tag})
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
