package plane

import (
	"bytes"
	"slices"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file serves a client whose DTLS ends in a gateway, so that its data channels outlast this worker.

// A client's gateway is passed dtlsRate datagrams a second, after dtlsBurst. That is over twice what the limits on its messages allow.
const dtlsRate, dtlsBurst = 1000, 16_000

// DTLS is an Event with a datagram for a peer's gateway.
type DTLS struct {
	Peer     *Peer
	Datagram []byte
}

func (p *peer) passDTLS(datagram []byte) {
	k := &p.keying
	if k.passed == nil {
		k.passed = rate.NewLimiter(dtlsRate, dtlsBurst)
	}
	if k.passed.AllowN(time.Time{}.Add(p.partition.now()), 1) {
		p.partition.Owner.Notify(DTLS{p.handle, bytes.Clone(datagram)})
	}
}

// movesByDTLS reports whether a packet from a checked address shows where a relayed client is. Only its
// gateway can tell whether DTLS is fresh, so that counts only for a client that has no SRTP or SRTCP to show.
func (p *peer) movesByDTLS(packet []byte) bool {
	const mediaSilence = 2 * time.Second
	return p.handle.Transport.GatewayDTLS && protocol.ContentType(packet[0]) == protocol.ContentTypeApplicationData &&
		(p.mediaAt == 0 || p.partition.now()-p.mediaAt > mediaSilence)
}

// restartWindow is how long after a resume an ICE restart may take.
const restartWindow = 5 * time.Second

// ExpectRestart takes a gateway's word that the client is restarting ICE. One that only receives
// would otherwise show its new address with its next report, which may take 5 s.
func (h *Peer) ExpectRestart() { h.do(expectRestart{}) }

type expectRestart struct{}

func (expectRestart) apply(p *peer) { p.keying.restarted = p.partition.now() }

// restarting reports that a nomination may move the client, since it has sent no SRTP or SRTCP lately.
func (p *peer) restarting() bool {
	now := p.partition.now()
	return p.keying.restarted != 0 && now-p.keying.restarted < restartWindow && p.mediaAt < max(p.keying.restarted, now-nominationQuiet)
}

// SendDTLS sends the client a datagram from its gateway.
func (h *Peer) SendDTLS(datagram []byte) { h.do(sendFlight{datagram}) }

// Renew stops each slot that has one of some SSRCs, and reserves it a fresh one.
func (h *Peer) Renew(spent []uint32) { h.do(renew{spent}) }

type renew struct{ spent []uint32 }

func (c renew) apply(p *peer) {
	if p.member == nil {
		return
	}
	ssrcs, _ := p.member.SSRCs()
	for i, ssrc := range ssrcs {
		if slices.Contains(c.spent, ssrc) {
			ssrcs[i]++
		}
	}
	p.member.ChangeSSRCsPast(ssrcs)
	p.partition.Owner.Notify(p.ssrcsChanged())
}

// Agreed returns what stands for the end of a handshake here, for keys that the client's gateway has agreed.
func (h *Peer) Agreed(keys index.Material) Handshaken {
	return Handshaken{Peer: h, Keys: keys, at: h.room.plane.now()}
}

// Extend takes the transport's description with more payload types or extension ids.
func (h *Peer) Extend(description *signalpb.Transport) { h.do(extend{description}) }

type extend struct{ description *signalpb.Transport }

func (c extend) apply(p *peer) {
	if p.member != nil {
		p.member.Extend(c.description)
	}
}
