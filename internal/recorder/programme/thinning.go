package programme

// fate is what becomes of a frame.
type fate int

const (
	drawn fate = iota
	// onlyDecoded frames yield no picture, but later ones depend on them.
	onlyDecoded
	leftOut
)

// thinning halves the rate of one decoder's frames. It leaves the highest temporal layer out, which saves
// decoding it. If the track has no such layers, every frame is decoded, and every second one is drawn.
type thinning struct {
	// highest is the highest temporal layer so far. Frames of barred and above may depend on one that was left out, unless that is 0.
	highest, barred uint8
	count           int
}

// next takes each frame in turn, and whether it can be spared.
func (t *thinning) next(frame videoFrame, spare bool) fate {
	t.highest, t.count = max(t.highest, frame.temporal), t.count+1
	if frame.key {
		t.barred = 0
		return drawn
	}
	isBarred := t.barred != 0 && frame.temporal >= t.barred
	switch {
	case t.highest == 0 && spare && t.count%2 == 0:
		return onlyDecoded
	case isBarred && (spare || !frame.layerSync || frame.temporal > t.barred):
		return leftOut
	case isBarred:
		t.barred++
	case spare && frame.temporal != 0 && frame.temporal == t.highest:
		t.barred = frame.temporal
		return leftOut
	}
	return drawn
}
