package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
)

// A browser sends PLIs for as long as its page cannot decrypt a slot's frames.
func TestASignalledKeyframeRequestDoesNotWaitForEarlierPLIs(t *testing.T) {
	c, ssrc := newCall(1), index.InitialSSRC(index.FirstVideo)
	v, publisher := c.join(0), c.join(0).publish(false, false)
	v.watch(0, publisher, 0)
	for began := c.now; c.now-began < 10*time.Second || publisher.keyframes == 0; c.run(200 * ms) {
		v.sendRTCP(feedback.AppendPLI(nil, 1, ssrc))
	}
	c.run(time.Second)
	v.member.RequestKeyframe(ssrc, c.now)
	c.run(time.Second)
	if publisher.keyframes != 1 {
		t.Errorf("the publisher made %d keyframes", publisher.keyframes)
	}
}
