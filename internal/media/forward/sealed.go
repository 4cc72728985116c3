package forward

import "github.com/lanternwork/lantern/internal/media"

// keptSealed is more than a second of HD video.
const keptSealed = 512

// sealedPackets are a slot's last packets as they were sent, for a viewer that asks for repairs and has no RTX.
// It can be sent only the same bytes again: a packet built anew would differ, and so use its index twice.
// They are no part of a handoff, since they bear this owner's epoch.
type sealedPackets [keptSealed]struct {
	ssrc     uint32
	index    uint64
	datagram []byte
}

func (all *sealedPackets) keep(ssrc uint32, index uint64, datagram []byte) {
	p := &all[index%keptSealed]
	p.ssrc, p.index, p.datagram = ssrc, index, append(p.datagram[:0], datagram...)
}

// prepareRepairs comes before the slot sends anything of a track.
func (s *slot) prepareRepairs(t *track) {
	if _, rtx := media.PayloadTypes(s.member.transport, t.info.Codec); rtx == 0 && s.rate == videoRate && s.sealed == nil {
		s.sealed = new(sealedPackets)
	}
}

// repeat sends a packet of the slot's media stream again, and reports whether that was still kept.
func (s *slot) repeat(index uint64) bool {
	if s.sealed == nil {
		return false
	}
	p, path := &s.sealed[index%keptSealed], s.member.out.path
	if p.index != index || p.ssrc != s.indexes.SSRC() {
		return false
	}
	s.member.quality.SentBytes += len(p.datagram)
	path.Send(append(path.Buffer(), p.datagram...))
	return true
}
