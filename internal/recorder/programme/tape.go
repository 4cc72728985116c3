package programme

import (
	"sync"
	"time"
)

// tape keeps what one of the encoder's inputs has been given until that is in a segment, so that another encoder can go on from there.
type tape struct {
	// share makes the input's share of the frame that begins at a time. It is valid until the next call.
	share func(at time.Time) []byte

	mu sync.Mutex
	// kept begins with the share of the frame whose number is first. spare has buffers to use again.
	first       int
	kept, spare [][]byte
}

// play returns a frame's share, which must be kept or else be the next.
func (t *tape) play(frame int, at time.Time) []byte {
	if data := t.recall(frame); data != nil {
		return data
	}
	data := t.share(at)
	t.mu.Lock()
	defer t.mu.Unlock()
	var buffer []byte
	if last := len(t.spare) - 1; last >= 0 {
		buffer, t.spare = t.spare[last][:0], t.spare[:last]
	}
	if frame >= t.first { // A stream keeps nothing.
		t.kept = append(t.kept, append(buffer, data...))
	}
	return data
}

func (t *tape) recall(frame int) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := frame - t.first; i >= 0 && i < len(t.kept) {
		return t.kept[i]
	}
	return nil
}

// oldest returns the first frame that can be played.
func (t *tape) oldest() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.first
}

// forget drops all before a frame.
func (t *tape) forget(frame int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	done := min(frame-t.first, len(t.kept))
	t.spare = append(t.spare, t.kept[:done]...)
	t.first, t.kept = frame, t.kept[done:]
}
