package load

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
)

// recording is what sdk/js/test/recording.measure.ts noted of a real browser, 80 ms from its worker. Times are in milliseconds.
type recording struct {
	// Frames have the time of encoding, the layer, 1 for a keyframe, the bytes, and the wait until the last packet left.
	Frames [][5]int
	// Handoffs have 1 for a drain, and the waits from the notice until the first check, the first media and the first keyframe.
	Handoffs [][4]int
	// Arrivals have the times at which a viewer's frames were captured and had arrived, and Freezes
	// the number and the total length of the freezes that Chromium counted in them.
	Arrivals, Freezes [][2]int
}

var (
	browsers = []string{"chromium", "firefox"}
	films    = []string{"moving", "soft", "sharp"}
	// sdkLayers are the bitrates that the SDK gives a 720p camera.
	sdkLayers = []int{150_000, 470_000, 1_500_000}
)

func recorded(t *testing.T, browser, film string) (r recording) {
	t.Helper()
	data, err := os.ReadFile("testdata/" + browser + "-" + film + ".json")
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// simulated returns the frames of a simulated camera that is asked for a keyframe as often as the recorded ones were.
func simulated() (frames [][5]int) {
	const keyframeEvery, keyframes, packetSize = 51, 200, 1200
	var now time.Duration
	alarms, random, scene := &timers{}, rand.New(rand.NewPCG(1, 2)), &cameraScene{}
	p := &pacer{send: func([]byte, netip.AddrPort, time.Duration) {}}
	p.alarm = &timer{timers: alarms, f: func() { p.release(now) }}
	for number := 0; number < keyframes*keyframeEvery; now += ms {
		for _, alarm := range alarms.appendDue(nil, now) {
			alarm()
		}
		if now < time.Duration(number)*videoPeriod {
			continue
		}
		key := min(number%keyframeEvery, 1) ^ 1
		factors := scene.next(uint32(key)*allLayers, random)
		for layer, rate := range slices.Backward(sdkLayers) {
			row, encoded, size := len(frames), now, sizeOf(rate/8/frameRate, factors[layer])
			frames = append(frames, [5]int{int(now / ms), layer, key, size})
			p.begin(layer, estimate(scenario.Link{}, 2_184_000, 0), func(at time.Duration) { frames[row][4] = int((at - encoded) / ms) })
			for ; size > 0; size -= packetSize {
				packet := append([]byte{0x80, 96}, make([]byte, min(size, packetSize)+40)...)
				if size <= packetSize {
					packet[1] |= 0x80
				}
				p.take(packet, netip.AddrPort{}, now)
			}
		}
		number++
	}
	return frames
}

// traits are the means, over one layer's keyframes, of what a keyframe does to that layer.
type traits struct {
	kbitPerSecond float64
	// The keyframe's bytes, and those of the keyframe and the four frames after it.
	keyframeKB, burstKB float64
	// Of the 20 frames from the keyframe on, the longest wait in the pacer, and the longest time between two that left it.
	waitMs, gapMs float64
}

func traitsOf(all [][5]int, layer int) (sum traits) {
	frames := slices.DeleteFunc(slices.Clone(all), func(f [5]int) bool { return f[1] != layer })
	keyframes, lasted := 0.0, float64(frames[len(frames)-1][0]-frames[0][0])
	for i, f := range frames {
		sum.kbitPerSecond += 8 * float64(f[3]) / lasted
		if f[2] == 0 || i == 0 || i+20 > len(frames) {
			continue
		}
		wait, gap := 0, 0
		for n, next := range frames[i : i+20] {
			last := frames[i+n-1]
			wait, gap = max(wait, next[4]), max(gap, next[0]+next[4]-last[0]-last[4])
			if n < 5 {
				sum.burstKB += float64(next[3]) / 1000
			}
		}
		keyframes++
		sum.keyframeKB, sum.waitMs, sum.gapMs = sum.keyframeKB+float64(f[3])/1000, sum.waitMs+float64(wait), sum.gapMs+float64(gap)
	}
	return traits{sum.kbitPerSecond, sum.keyframeKB / keyframes, sum.burstKB / keyframes, sum.waitMs / keyframes, sum.gapMs / keyframes}
}

// near allows a simulated figure to be a little easier on the servers than the real one, or a good deal harder.
func near(t *testing.T, what string, simulated, actual float64) {
	t.Helper()
	t.Logf("%s: simulated %.1f, real %.1f", what, simulated, actual)
	if simulated < 0.85*actual || simulated > 1.5*actual {
		t.Errorf("%s is %.1f in the simulator, and %.1f in browsers", what, simulated, actual)
	}
}

func TestAPacedCameraSendsLikeTheHardestRecording(t *testing.T) {
	camera := simulated()
	for layer, name := range []string{"180p", "360p", "720p"} {
		t.Run(name, func(t *testing.T) {
			var most traits
			for _, browser := range browsers {
				for _, film := range films {
					r := traitsOf(recorded(t, browser, film).Frames, layer)
					t.Logf("%s, %s: %+.0f", browser, film, r)
					most = traits{
						max(most.kbitPerSecond, r.kbitPerSecond), max(most.keyframeKB, r.keyframeKB), max(most.burstKB, r.burstKB),
						max(most.waitMs, r.waitMs), max(most.gapMs, r.gapMs),
					}
				}
			}
			own := traitsOf(camera, layer)
			near(t, "the bitrate", own.kbitPerSecond, most.kbitPerSecond)
			near(t, "a keyframe", own.keyframeKB, most.keyframeKB)
			near(t, "a keyframe's burst", own.burstKB, most.burstKB)
			near(t, "the wait in the pacer", own.waitMs, most.waitMs)
			// Real capture is uneven, by up to 100 ms in these recordings. Only the top layer's gaps stand out from that.
			if layer == len(sdkLayers)-1 {
				near(t, "the gap", own.gapMs, most.gapMs)
			}
		})
	}
}

func TestTheSDKClientFollowsAHandoffAsLateAsBrowsersDo(t *testing.T) {
	const roundTrip = 80 * ms
	delays := checkDelays[scenario.SDK]
	media := (delays[0]+delays[1])/2 + roundTrip
	for _, browser := range browsers {
		var handoffs, crashes, toMedia, toKeyframe float64
		for _, film := range films {
			for _, h := range recorded(t, browser, film).Handoffs {
				handoffs, toMedia = handoffs+1, toMedia+float64(h[2])
				if h[0] == 0 {
					crashes, toKeyframe = crashes+1, toKeyframe+float64(h[3])
				} else if h[3] >= 0 {
					t.Errorf("%s made a keyframe for a drain, which a simulated client does not", browser)
				}
			}
		}
		near(t, browser+"'s first media", float64(media/ms), toMedia/handoffs)
		near(t, browser+"'s keyframe", float64((media+forcingKeyframe+videoPeriod/2)/ms), toKeyframe/crashes)
	}
}

func TestThePlayerCountsTheFreezesThatChromiumDid(t *testing.T) {
	for _, browser := range browsers {
		for _, film := range films {
			r := recorded(t, browser, film)
			var player check.Player
			count, total := 0, 0.0
			for _, frame := range r.Arrivals {
				if freeze, frozen := player.Render(time.Duration(frame[0])*ms, time.Duration(frame[1])*ms); frozen {
					count, total = count+1, total+float64((freeze.To-freeze.From)/ms)
				}
			}
			want := r.Freezes[0]
			t.Logf("%s, %s: %d freezes of %.0f ms; Chromium had %d of %d ms", browser, film, count, total, want[0], want[1])
			// One freeze that is near the threshold may go either way, but the player must not be the kinder.
			if count < want[0] || count > want[0]+1 || math.Abs(total/float64(want[1])-1) > 0.1 {
				t.Errorf("%s, %s: the player's freezes differ from Chromium's", browser, film)
			}
		}
	}
}

func TestThePacerLetsSoundPass(t *testing.T) {
	p := &pacer{}
	p.begin(0, 1, nil)
	if p.take([]byte{0x80, 111}, netip.AddrPort{}, 0) {
		t.Error("sound waits behind video")
	}
}
