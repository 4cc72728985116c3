package phone

import (
	"testing"
	"time"
)

func TestADecoderThatLacksAKeyframesStartStarvesAfterThreeSeconds(t *testing.T) {
	var d decoder
	d.take(10, true, time.Second)
	d.take(12, false, time.Second)
	d.take(11, false, time.Second)
	if d.starved(time.Minute) {
		t.Error("it starves with nothing missing")
	}
	d.take(5002, false, 2*time.Second)
	if d.starved(3999*time.Millisecond) || !d.starved(4*time.Second) {
		t.Error("it does not starve 3 s after its last frame")
	}
	d.take(5000, true, 4*time.Second)
	if d.starved(5*time.Second) || !d.starved(7*time.Second) {
		t.Error("a keyframe with a hole does not feed it just once")
	}
	d.take(5001, false, 7*time.Second)
	if d.starved(time.Minute) {
		t.Error("it starves with a whole keyframe")
	}
}
