package plane

// RequestKeyframes takes the client's signalled request for keyframes on these SSRCs.
func (h *Peer) RequestKeyframes(ssrcs []uint32) { h.do(requestKeyframes{ssrcs}) }

type requestKeyframes struct{ ssrcs []uint32 }

func (c requestKeyframes) apply(p *peer) {
	if p.member == nil || p.partition.cut {
		return
	}
	for _, ssrc := range c.ssrcs {
		p.member.RequestKeyframe(ssrc, p.partition.now())
	}
}
