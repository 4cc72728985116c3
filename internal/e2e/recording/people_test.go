//go:build faults

package recording

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// Every clip lasts a second. A picture has one colour, and a voice one pitch. From 0.5 to 0.6 s every
// picture flashes white and every voice adds a beep above its own pitch, and all clips are played in step with the wall clock.
const (
	cue                           = "between(t,0.499,0.599)"
	beepPitch, adaPitch, bobPitch = 2000, 400, 900
)

func run(t testing.TB, program string, args ...string) []byte {
	t.Helper()
	var complaints bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, append([]string{"-v", "error"}, args...)...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil || complaints.Len() > 0 {
		t.Fatalf("%v: %v\n%s", cmd, err, &complaints)
	}
	return out
}

var clips sync.Map

// clip returns the frames that ffmpeg makes with some arguments.
func clip(t testing.TB, args string) [][]byte {
	if made, found := clips.Load(args); found {
		return made.([][]byte)
	}
	path := filepath.Join(t.TempDir(), "clip")
	sizes := run(t, "ffmpeg", append(strings.Fields("-f lavfi -i "+args+" -t 1 -map 0 -f tee"), "[f=framecrc]pipe:1|[f=data]"+path)...)
	data, err := os.ReadFile(path)
	check(t, err)
	var frames [][]byte
	for lines := bufio.NewScanner(bytes.NewReader(sizes)); lines.Scan(); {
		var skipped, size int
		if _, err := fmt.Sscanf(lines.Text(), "0, %d, %d, %d, %d,", &skipped, &skipped, &skipped, &size); err == nil {
			frames, data = append(frames, data[:size]), data[size:]
		}
	}
	clips.Store(args, frames)
	return frames
}

type person struct {
	*meeting
	*client.Client
	// quiet has her sound marked as too soft for speech.
	quiet atomic.Bool
}

func (m *meeting) enter(identity string) *person {
	return &person{meeting: m, Client: m.join(identity, token.Grants{Publish: true}, nil)}
}

func (p *person) hum(pitch int) {
	frames := clip(p, fmt.Sprintf("aevalsrc='0.2*sin(2*PI*%d*t)+0.2*%s*sin(2*PI*%d*t)':s=48000 -c:a libopus -application voip -b:a 32k", pitch, cue, beepPitch+pitch))
	p.play(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE}, frames[:50])
}

func (p *person) show(source signalpb.Source, colour, size string, h264 bool) *client.Track {
	encoder := map[bool]string{false: "libvpx -auto-alt-ref 0", true: "libx264 -profile:v baseline"}[h264]
	frames := clip(p, fmt.Sprintf("color=%s:%s:30,drawbox=c=white:t=fill:enable='%s' -g 10 -c:v %s", colour, size, cue, encoder))
	return p.play(client.TrackConfig{Source: source, H264: h264}, frames)
}

// play takes the frames of each layer. Simulcast has three temporal layers, as from a browser.
// The frames are of VP9 if the track follows codecs, and nobody may then rule that out.
func (p *person) play(cfg client.TrackConfig, layers ...[][]byte) *client.Track {
	track, published := p.Publish(cfg)
	check(p, published.Wait(p.deadline()))
	origin, rate, ctx := time.Now().Truncate(time.Second), len(layers[0]), p.Context()
	go func() {
		for n := int(time.Since(origin).Seconds()*float64(rate)) + 1; ctx.Err() == nil; n++ {
			at := time.Duration(n) * time.Second / time.Duration(rate)
			time.Sleep(time.Until(origin.Add(at)))
			for layer, frames := range layers {
				sample := client.Sample{Data: frames[n%rate], VP9: cfg.OnCodec != nil, Layer: layer, Time: at, Level: map[bool]uint8{false: 20, true: 90}[p.quiet.Load()]}
				if len(layers) > 1 {
					sample.Temporal = [...]uint8{0, 2, 1, 2}[n%rate%4]
				}
				_ = track.Write(sample)
			}
		}
	}()
	return track
}

// converse fills the meeting: Ada is red and talks, and Bob is blue, on H.264, and hums too softly to count as a talker.
func (m *meeting) converse() (ada, bob *person) {
	ada, bob = m.enter("ada"), m.enter(`..\b/o b*`)
	bob.quiet.Store(true)
	ada.hum(adaPitch)
	ada.show(signalpb.Source_SOURCE_CAMERA, "red", "320x180", false)
	bob.hum(bobPitch)
	bob.show(signalpb.Source_SOURCE_CAMERA, "blue", "320x180", true)
	return ada, bob
}
