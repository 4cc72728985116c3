package forward

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/codec"
)

// A scalable track sends all its sizes in one stream of VP9, as spatial layers. Its lowest layer receives and repairs that stream,
// and then deals each packet out to every layer. One that has no use for the packet gets it empty, so that it sees no hole.
// From there on they are like the layers of simulcast. See journal/scalable-vp9.md.

// deal passes on a packet that the layer has admitted.
func (l *layer) deal(p *Packet, now time.Duration) {
	t := l.track
	if !t.info.Scalable || !l.format.Scalable {
		if l.keepSoleSpatial(p) {
			t.room.host.Share(p)
			t.accept(p, now)
		}
		return
	}
	beginsRun, whole := l.next == 0, *p
	for _, each := range t.layers {
		if each != l && (beginsRun || each.in == nil) {
			each.in = l.in
			each.restart(each.run + 1)
		}
		*p = whole
		each.takeShare(p)
		t.room.host.Share(p)
		t.accept(p, now)
	}
}

// keepSoleSpatial is for a track that has announced one size. In a mode such as S2T1 its spatial layers are streams of their own, of which a decoder
// can follow only one. So all but the largest are emptied. If a picture ends without that one, the encoder has dropped it: the run ends, and this reports false.
func (l *layer) keepSoleSpatial(p *Packet) bool {
	// A smaller layer's keyframe that the others depend on shows another mode.
	if p.info.Key && (p.info.Spatial > l.soleSpatial || p.info.Supports) {
		l.soleSpatial = p.info.Spatial
	}
	switch {
	case p.info.Spatial >= l.soleSpatial || len(p.Payload) == 0:
	case p.Marker && p.Index >= l.next:
		l.restart(l.run + 1)
		return false
	default:
		p.empty()
	}
	return true
}

// empty leaves a packet only its place in the stream.
func (p *Packet) empty() { p.Payload, p.Marker, p.info = nil, false, codec.Info{} }

// takeShare makes a packet of the whole stream one of the layer's.
func (l *layer) takeShare(p *Packet) {
	p.Layer, p.Run = l.number, l.run
	// A stream may have more spatial layers than its publisher has said.
	spatial, top := int(p.info.Spatial), l.number == len(l.track.layers)-1
	switch {
	case spatial < l.number && !p.info.Supports, spatial > l.number && !top:
		p.empty()
	case spatial == l.number && !top:
		p.Marker = p.Marker || p.info.End
	}
}

// dealt reports that the layer has no stream but that of its track's lowest.
func (l *layer) dealt() bool { return l.track.info.Scalable && l.number != 0 }

// onlySupports reports that a packet is of a lower spatial layer, and so no sign that this one is being sent.
func (l *layer) onlySupports(p *Packet) bool {
	return l.dealt() && p.info.Supports && int(p.info.Spatial) < l.number
}

// dropsPadding reports that the layer's empty packets take none of a viewer's indexes.
func (l *layer) dropsPadding() bool { return l.format.DropsPadding || l.track.info.Scalable }
