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
	push(lost)
	if released != frames {
		t.Errorf("%d frames of %d were released", released, frames)
	}
}

func TestFramesThatNeverEndAreGivenUp(t *testing.T) {
	for name, c := range map[string]struct {
		perFrame uint64
		emit     func(*Frame)
	}{
		"one frame":             {1 << 30, func(*Frame) {}},
		"many frames":           {500, func(*Frame) {}},
		"one frame, no OnFrame": {1 << 30, nil},
	} {
		t.Run(name, func(t *testing.T) {
			a, payload := &assembler{emit: c.emit}, make([]byte, 1200)
			push := func(p *Packet) {
				p.Origin, p.Payload = Origin{SSRC: 1, Video: true}, payload
				a.follow(p)
				a.push(p, time.Second)
			}
			const packets = 5 * maxHeld
			for i := range uint64(packets) {
				push(&Packet{Index: i, Timestamp: uint32(i / c.perFrame), First: i%c.perFrame == 0, Keyframe: i == 0})
			}
			if held := len(a.held()); held > maxHeld {
				t.Errorf("%d packets are held", held)
			}
			released := false
			a.emit = func(*Frame) { released = true }
			push(&Packet{Index: packets, Timestamp: 1 << 20, First: true, Last: true, Keyframe: true})
			if !released {
				t.Error("the next keyframe was not released")
			}
		})
	}
}

func TestVP8WithoutPictureIDsIsOrderedBySequenceNumbers(t *testing.T) {
	var released []byte
	a := &assembler{emit: func(f *Frame) { released = append(released, f.Data...) }}
	for _, frame := range []byte("01325") {
		p := &Packet{
			Origin: Origin{SSRC: 1, Video: true}, Index: uint64(frame), Timestamp: uint32(frame), First: true, Last: true, Keyframe: frame == '0', Payload: []byte{frame},
		}
		a.follow(p)
		a.push(p, time.Second)
	}
	if string(released) != "0123" {
		t.Errorf("the frames %s were released", released)
	}
}
