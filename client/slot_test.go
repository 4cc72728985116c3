package client

import (
	"testing"
	"time"
)

// A still screen's frames come in one burst, and no other keyframe follows.
func TestAllThatAWorkerCachesCanWaitForOneRepair(t *testing.T) {
	const frames, lost = 1024, 1
	released := 0
	a := &assembler{emit: func(*Frame) { released++ }}
	push := func(frame uint16) {
		p := &Packet{
			Origin: Origin{SSRC: 1, Video: true}, Index: 1000 + uint64(frame), Timestamp: uint32(frame), PictureID: frame,
			First: true, Last: true, Keyframe: frame == 0, Payload: []byte{1},
		}
		a.follow(p)
		a.push(p, time.Second)
	}
	for frame := range uint16(frames) {
		if frame != lost {
			push(frame)
		}
	}
	if push(lost); released != frames {
		t.Errorf("%d frames of %d were released", released, frames)
	}
}
