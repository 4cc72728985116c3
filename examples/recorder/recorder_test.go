package main

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func ffmpeg(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), "ffmpeg", append([]string{"-hide_banner", "-nostats"}, args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("ffmpeg %v: %v\n%s", args, err, out)
	}
	return string(out)
}

// clip is one second of media, in which the second half is bright, or loud.
type clip struct {
	client.TrackConfig
	frames [][]byte
}

func encode(t *testing.T, source signalpb.Source, input string, frames int, codec ...string) clip {
	data, sizes := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "sizes")
	ffmpeg(t, slices.Concat([]string{"-f", "lavfi", "-i", input, "-map", "0"}, codec, []string{"-f", "tee", "[f=data]" + data + "|[f=framecrc]" + sizes})...)
	rest, err := os.ReadFile(data)
	check(t, err)
	lines, err := os.ReadFile(sizes)
	check(t, err)
	c := clip{TrackConfig: client.TrackConfig{Source: source, H264: slices.Contains(codec, "libx264")}}
	for line := range strings.Lines(string(lines)) {
		if fields := strings.Split(line, ","); line[0] != '#' && len(c.frames) < frames {
			size, _ := strconv.Atoi(strings.TrimSpace(fields[4]))
			c.frames, rest = append(c.frames, rest[:size]), rest[size:]
		}
	}
	return c
}

// play loops the clip in step with every other that has the same start, from the present on.
func (c clip) play(ctx context.Context, track *client.Track, start time.Time) {
	interval := time.Second / time.Duration(len(c.frames))
	for n := int(time.Since(start)/interval) + 1; ctx.Err() == nil; n++ {
		at := time.Duration(n) * interval
		time.Sleep(time.Until(start.Add(at)))
		_ = track.Write(client.Sample{Data: c.frames[n%len(c.frames)], Time: at, Level: 20})
	}
}

// onsets returns the times at which ffmpeg finds that a file turns bright or loud.
func onsets(t *testing.T, path string) (seconds []float64) {
	filter := []string{"-vf", "blackdetect=d=0.3"}
	if strings.Contains(path, "microphone") {
		filter = []string{"-af", "silencedetect=d=0.3:n=0.05"}
	}
	out := ffmpeg(t, slices.Concat([]string{"-xerror", "-copyts", "-i", path}, filter, []string{"-f", "null", "-"})...)
	for _, match := range regexp.MustCompile(`(?:black|silence)_end: ?([0-9.]+)`).FindAllStringSubmatch(out, -1) {
		at, _ := strconv.ParseFloat(match[1], 64)
		seconds = append(seconds, at)
	}
	return seconds
}

func TestFiveTalkersAndBothCodecsAreRecordedInSyncThroughACrash(t *testing.T) {
	const picture = "color=black:160x120:r=25:d=1,drawbox=c=white:t=fill:enable='gte(t,0.48)'"
	sound := encode(t, signalpb.Source_SOURCE_MICROPHONE, "aevalsrc='0.5*sin(2765*t)*gte(t,0.48)':s=48000:d=1", 50, "-c:a", "libopus")
	cameras := []clip{
		encode(t, signalpb.Source_SOURCE_CAMERA, picture, 25, "-c:v", "libvpx", "-g", "5", "-auto-alt-ref", "0"),
		encode(t, signalpb.Source_SOURCE_CAMERA, picture, 25, "-c:v", "libx264", "-g", "5", "-profile:v", "baseline", "-flags", "-global_header", "-x264-params", "repeat-headers=1"),
	}
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 2, Loops: 1})
	sign := func(identity string, grants token.Grants) string {
		signed, err := c.Token(token.Claims{Room: "board", Identity: identity, Grants: grants})
		check(t, err)
		return signed
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var players sync.WaitGroup
	defer players.Wait()
	defer cancel()

	dir, recorded := filepath.Join(t.TempDir(), "recording"), make(chan error, 1)
	recorderToken := sign("recorder", token.Grants{Subscribe: true, Hidden: true})
	go func() { recorded <- record(ctx, client.Config{Gateways: c.Gateways(), Token: recorderToken}, dir) }()
	var host *client.Client
	start := time.Now()
	for i := range 5 {
		talker, err := client.New(client.Config{Gateways: c.Gateways(), Token: sign(fmt.Sprint("talker/", i), token.Grants{Publish: true, Moderate: true}), H264: true})
		check(t, err)
		defer talker.Close()
		check(t, talker.Join(ctx))
		for _, clip := range append([]clip{sound}, cameras[min(i, 2):min(i+1, 2)]...) {
			track, published := talker.Publish(clip.TrackConfig)
			check(t, published.Wait(ctx))
			players.Go(func() { clip.play(ctx, track, start) })
		}
		host = talker
		time.Sleep(130 * time.Millisecond) // The files must be in sync however far apart they begin.
	}
	time.Sleep(3 * time.Second)
	check(t, c.Process(host.Session().Worker).Kill())
	time.Sleep(4 * time.Second)
	if n := len(host.Roster().Participants); n != 5 {
		t.Errorf("the talkers see %d participants", n)
	}
	check(t, host.EndRoom().Wait(ctx))
	check(t, <-recorded)

	files, _ := filepath.Glob(filepath.Join(dir, "*.mkv"))
	if len(files) != 7 {
		t.Fatalf("the recording is %v, want five microphones and two cameras", files)
	}
	// Each onset is compared with the first file's. A frame is 40 ms, and the crash, a
	// stall of the machine or the file's end may each move or hide one.
	reference := onsets(t, files[0])
	for _, file := range files[1:] {
		var inSync []float64
		found := onsets(t, file)
		for _, at := range found {
			if slices.ContainsFunc(reference, func(other float64) bool { return math.Abs(at-other) < 0.045 }) {
				inSync = append(inSync, at)
			}
		}
		t.Logf("%s: %v, against %v", filepath.Base(file), found, reference)
		if len(inSync) < 5 || inSync[len(inSync)-1]-inSync[0] < 4.9 {
			t.Errorf("%s is in sync only at %v", filepath.Base(file), inSync)
		}
	}
}

func TestLiveTracksTakeTheSlotsOfMutedOnes(t *testing.T) {
	var held [slots]uint32
	var tracks []*signalpb.Track
	for id := range uint32(slots + 2) {
		tracks = append(tracks, &signalpb.Track{Id: id + 1, Muted: id == 3 || id == slots})
	}
	assign(&held, tracks)
	if slices.Contains(held[:], 4) || slices.Contains(held[:], slots+1) || !slices.Contains(held[:], slots+2) || len(assign(&held, tracks)) > 0 {
		t.Errorf("the slots hold %v", held)
	}
}

func TestAScreenTakesTheSlotOfTheLastCamera(t *testing.T) {
	var held [slots]uint32
	var tracks []*signalpb.Track
	for id := range uint32(slots) {
		tracks = append(tracks, &signalpb.Track{Id: id + 1, Source: signalpb.Source_SOURCE_CAMERA})
	}
	assign(&held, tracks)
	const screen = slots + 1
	if changes := assign(&held, append(tracks, &signalpb.Track{Id: screen, Source: signalpb.Source_SOURCE_SCREEN})); len(changes) != 1 || changes[slots-1] != screen {
		t.Errorf("the screen changed the slots %v", changes)
	}
	if changes := assign(&held, tracks); len(changes) != 1 || changes[slots-1] != slots {
		t.Errorf("its end changed the slots %v", changes)
	}
}

func TestAShortParameterSetDoesNotStopTheRecorder(t *testing.T) {
	if got := decoderConfiguration([]byte{0, 0, 0, 1, 0x67, 0, 0, 0, 1, 0, 0, 0, 1, 0x68}); !bytes.HasSuffix(got, []byte{0, 1, 0x67, 1, 0, 1, 0x68}) {
		t.Errorf("got %x", got)
	}
}
