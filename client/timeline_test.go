package client

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestTimestampsRiseWhateverTheSamplesSay(t *testing.T) {
	const interval = 20 * time.Millisecond
	times := map[string]func(frame int) time.Duration{
		"left out": func(int) time.Duration { return 0 },
		"looped":   func(frame int) time.Duration { return time.Duration(frame%3) * interval },
	}
	steps := map[signalpb.Source]uint32{signalpb.Source_SOURCE_MICROPHONE: 960, signalpb.Source_SOURCE_CAMERA: 1800}
	for name, at := range times {
		for source, step := range steps {
			inCall(t, func(r *rig) {
				track := r.publish(TrackConfig{Source: source})
				for frame := range 8 {
					r.write(track, Sample{Data: []byte{0xf8, 0xff, 0xfe}, Time: at(frame)})
					time.Sleep(interval)
				}
				packets := r.takeRTP()
				for i, p := range packets[1:] {
					if got := p.Timestamp - packets[i].Timestamp; got != step {
						r.t.Fatalf("%v with times %s: frame %d is %d ticks on, want %d", source, name, i+1, int32(got), step)
					}
				}
			})
		}
	}
}

func TestSoundWithoutTimesIsPlacedByItsLengthAndItsPauses(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		const silk60, hybridTwo10, celtFive2 = 3 << 3, 12<<3 | 1, 16<<3 | 3
		for _, packet := range [][]byte{{silk60, 0, 0}, {hybridTwo10, 0, 0}, {celtFive2, 5, 0}, {silk60, 0, 0}} {
			r.write(track, Sample{Data: packet})
		}
		time.Sleep(time.Second)
		r.write(track, Sample{Data: []byte{silk60, 0, 0}})
		var steps []uint32
		packets := r.takeRTP()
		for i, p := range packets[1:] {
			steps = append(steps, p.Timestamp-packets[i].Timestamp)
		}
		if want := []uint32{2880, 960, 600, 48000}; !slices.Equal(steps, want) {
			r.t.Errorf("the steps are %v, want %v", steps, want)
		}
	})
}

func TestALevelThatIsLeftOutIsNotTheLoudest(t *testing.T) {
	inCall(t, func(r *rig) {
		track := r.publish(TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		sound := bytes.Repeat([]byte{0xf8}, 60)
		for _, s := range []Sample{{Data: []byte{0xf8, 0xff, 0xfe}}, {Data: sound}, {Data: sound, Level: 20}} {
			r.write(track, s)
		}
		var levels []byte
		for _, p := range r.takeRTP() {
			levels = append(levels, p.GetExtension(audioLevelExtension)[0]&0x7f)
		}
		if want := []byte{127, 50, 20}; !slices.Equal(levels, want) {
			r.t.Errorf("the levels are %v, want %v", levels, want)
		}
	})
}
