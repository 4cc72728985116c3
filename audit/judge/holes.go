package judge

// hole is some packets that a stream lacked at the start of a drain's epoch.
type hole struct {
	room    *room
	epoch   uint64
	video   bool
	packets int64
}

// openHole was never filled. Its span runs from the epoch's first packet on that stream to its last.
type openHole struct {
	hole
	span
	text string
}

// holes are under the verdict's lock.
type holes struct {
	open []openHole
	// filled says when late packets first filled such a hole, for somebody whose own packets are not held up.
	filled map[hole]moment
}

func (t *trial) noteHole(h openHole) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.open = append(t.open, h)
}

func (t *trial) noteFill(h hole, at moment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.filled == nil {
		t.filled = map[hole]moment{}
	}
	if earlier, found := t.filled[h]; !found || at < earlier {
		t.filled[h] = at
	}
}

// checkHoles excuses one only if somebody else's shows that its packets were late and not lost, and that they came after its stream had ended.
func (t *trial) checkHoles() {
	for _, h := range t.open {
		if at, found := t.filled[h.hole]; found && h.To < at {
			t.count("holes that were filled after a leave", 1)
		} else {
			t.fail(Seamless, h.From, "%s", h.text)
		}
	}
}
