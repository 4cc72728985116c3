package media_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/internal/knownbug"
)

// Nobody asks for what lies before the first packet that they got of an SSRC.
func TestAViewerCanAskForTheFirstVideoPacketAfterARoll(t *testing.T) {
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	camera.film(100)
	s.storeDown = true
	camera.film(20_000)
	got := viewer.from(camera)
	ssrc := got[len(got)-1].SSRC
	if ssrc == got[0].SSRC {
		t.Fatal("the slot has not rolled")
	}
	packets := viewer.got[ssrc].packets
	if first := packets[slices.Min(slices.Collect(maps.Keys(packets)))]; len(first.Payload) > 0 {
		t.Error("nothing goes ahead of the keyframe")
	}
}

func TestAViewerCanAskForTheFirstVideoPacketOfAnUnusedSlot(t *testing.T) {
	knownbug.Expect(t, "nothing goes ahead of the keyframe")
	s := newStudio(t)
	camera, viewer := s.join(0).publish(vp8Camera), s.join(0)
	viewer.watch(0, camera)
	camera.film(100)
	packets := viewer.got[viewer.from(camera)[0].SSRC].packets
	if first := packets[slices.Min(slices.Collect(maps.Keys(packets)))]; len(first.Payload) > 0 {
		t.Error("nothing goes ahead of the keyframe")
	}
}
