package programme

import (
	"bytes"
	"encoding/binary"
	"math"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
)

// tone returns a second of it in packets of 20 ms.
func tone(t testing.TB) [][]byte {
	const size = 80
	data, err := exec.Command("ffmpeg", strings.Fields("-v error -f lavfi -i sine=500:r=48000:d=2 -c:a libopus -vbr off -b:a 32k -map 0 -f data -")...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(slices.Chunk(data, size))[25:75]
}

// silentMs mixes packets, and returns how many of the milliseconds up to an end have no sound.
func silentMs(m *mixer, start time.Time, frames int) (silent int) {
	for n := range frames {
		mixed := m.next(start.Add(lengthOf(n)))
		samples := make([]float32, block*channels)
		_ = binary.Read(bytes.NewReader(mixed), binary.LittleEndian, samples)
		for ms := range slices.Chunk(samples, millisecond*channels) {
			if math.Max(float64(slices.Max(ms)), -float64(slices.Min(ms))) == 0 {
				silent++
			}
		}
	}
	return silent
}

func TestSoundRunsOnThroughJitterAndLossAndStaysWithItsClock(t *testing.T) {
	const packets, each = 500, 20 * time.Millisecond
	tone, start := tone(t), time.Now()
	for name, c := range map[string]struct {
		// late says how much after its even pace a packet is dated, and copies how often it arrives.
		late        func(n int) time.Duration
		copies      func(n int) int
		least, most int
	}{
		"corrections":  {late: func(n int) time.Duration { return time.Duration(n/50%3*7) * time.Millisecond }},
		"losses":       {copies: func(n int) int { return min((n+25)%50, 1) }},
		"two slots":    {copies: func(n int) int { return 1 + n/100%2 }},
		"a fast clock": {late: func(n int) time.Duration { return -time.Duration(n) * each / 100 }},
		"a slow clock": {late: func(n int) time.Duration { return time.Duration(n) * each / 100 }, least: 55, most: 100},
		"a pause":      {copies: func(n int) int { return 1 - n/200%2 }, least: 3990, most: 4090},
	} {
		m := newMixer()
		for n := packets - 1; n >= 0; n-- { // The order of arrival does not matter.
			at, copies := start.Add(time.Duration(n)*each), 1
			if c.late != nil {
				at = at.Add(c.late(n))
			} else {
				copies = c.copies(n)
			}
			for range copies {
				m.add(&client.Frame{Timestamp: uint32(n * 960), Data: tone[n%len(tone)]}, at)
			}
		}
		silent := silentMs(m, start, 9*frameRate)
		if ahead := m.voices[0].end; silent < c.least || silent > c.most || ahead > 2*slack+lostPacket {
			t.Errorf("with %s, %d ms are silent, and %d ms are yet to be played", name, silent, ahead/millisecond)
		}
	}
}

func TestAVoiceThatComesLateIsMixedLateAndThenCatchesUp(t *testing.T) {
	const each = 20 * time.Millisecond
	tone, start, m := tone(t), time.Now(), newMixer()
	// From the 2nd second to the 12th, the uplink takes 1.4 s.
	arrival := func(n int) time.Duration {
		if sent := time.Duration(n) * each; sent >= 2*time.Second {
			return max(sent, min(sent, 12*time.Second)+1400*time.Millisecond)
		}
		return time.Duration(n) * each
	}
	silent, n := 0, 0
	for frame := range 80 * frameRate {
		for ; arrival(n) <= lengthOf(frame)+delay; n++ {
			m.add(&client.Frame{Timestamp: uint32(n * 960), Data: tone[n%len(tone)]}, start.Add(time.Duration(n)*each))
		}
		silent += silentMs(m, start.Add(lengthOf(frame)), 1)
	}
	if silent > 600 || m.lags[0].by != 0 {
		t.Errorf("%d ms are silent, and the voice is still %v behind", silent, m.lags[0].by)
	}
}

func FuzzNoSoundStopsTheMixer(f *testing.F) {
	f.Add([]byte{0xf8, 0xff, 0xfe}, []byte{0x7b, 0x86, 1, 2, 3}, uint32(1920), int16(40))
	f.Fuzz(func(t *testing.T, first, second []byte, timestamp uint32, ms int16) {
		m, start := newMixer(), time.Now()
		m.add(&client.Frame{Data: first}, start)
		m.add(&client.Frame{Timestamp: timestamp, Data: second}, start.Add(time.Duration(ms)*time.Millisecond))
		for n := range 8 {
			if mixed := m.next(start.Add(lengthOf(n))); len(mixed) != block*channels*4 {
				t.Fatalf("a block has %d bytes", len(mixed))
			}
		}
	})
}
