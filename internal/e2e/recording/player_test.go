//go:build faults

package recording

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/cmplx"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// step is how finely a file is looked at and listened to.
	step = 10 * time.Millisecond
	// inStep is about what a viewer begins to notice.
	inStep = 80 * time.Millisecond
)

// look returns a file's colour at each step from its time 0: r, g, b, w for white, or - for black.
func look(t testing.TB, path string) (colours []byte) {
	t.Helper()
	return lookAt(t, path, 0.5, 0.5)
}

// lookAt is look for a place, as shares of the picture's width and height.
func lookAt(t testing.TB, path string, x, y float64) (colours []byte) {
	t.Helper()
	for rgb := range slices.Chunk(decode(t, path, fmt.Sprintf("-an -vf crop=16:16:iw*%v-8:ih*%v-8", x, y)+",fps=100:start_time=0,scale=1:1 -pix_fmt rgb24 -f rawvideo"), 3) {
		colours = append(colours, "-bg?r??w"[rgb[0]>>7<<2|rgb[1]>>7<<1|rgb[2]>>7])
	}
	return colours
}

func decode(t testing.TB, path, output string) []byte {
	t.Helper()
	input := []string{"-i", path}
	if filepath.Ext(path) == ".mkv" {
		input = append(input, "-copyts")
	}
	return run(t, "ffmpeg", append(input, strings.Fields(output+" -")...)...)
}

// listen returns whether a pitch sounds at each step. As in a simple player, a programme's sound runs on whatever its timestamps say.
func listen(t testing.TB, path string) func(pitch int) []bool {
	t.Helper()
	const rate, window = 8000, 80
	output := "-vn -ac 1 -ar 8000 -f s16le"
	if filepath.Ext(path) == ".mkv" {
		output += " -af aresample=async=1:min_hard_comp=0.02:first_pts=0"
	}
	samples := decode(t, path, output)
	return func(pitch int) (heard []bool) {
		for len(heard) < len(samples)/2/window {
			var sum complex128
			for i := range window {
				sample := int16(binary.LittleEndian.Uint16(samples[2*(len(heard)*window+i):]))
				sum += cmplx.Rect(float64(sample)/math.MaxInt16, 2*math.Pi*float64(pitch*i)/rate)
			}
			heard = append(heard, 2*cmplx.Abs(sum)/window > 0.08)
		}
		return heard
	}
}

func onsets[T comparable](steps []T, of T) (times []time.Duration) {
	for i := 1; i < len(steps); i++ {
		if steps[i] == of && !slices.Contains(steps[max(i-3, 0):i], of) {
			times = append(times, time.Duration(i)*step)
		}
	}
	return times
}

func lasts[T comparable](steps []T, of T) time.Duration {
	return time.Duration(len(slices.DeleteFunc(slices.Clone(steps), func(each T) bool { return each != of }))) * step
}

// scenes returns the colours that are shown one after another, without the flashes.
func scenes(colours []byte) string {
	return string(slices.Compact(slices.DeleteFunc(slices.Clone(colours), func(c byte) bool { return c == 'w' })))
}

// checkInStep wants a flash with its beep for each second of a length, and no flash with a beep that is near and not with it.
// At a seam, where media stops or begins, one of the two may be cut off.
func checkInStep(t testing.TB, name string, colours []byte, beeping []bool, length time.Duration, seams ...time.Duration) {
	t.Helper()
	flashes, beeps := onsets(colours, 'w'), onsets(beeping, true)
	var together, apart int
	for _, flash := range flashes {
		within := func(limit time.Duration, of []time.Duration) bool {
			return slices.ContainsFunc(of, func(at time.Duration) bool { return (at - flash).Abs() <= limit })
		}
		if within(inStep, beeps) {
			together++
		} else if within(time.Second/2, beeps) && !within(time.Second/2, seams) {
			apart++
		}
	}
	if together < int(length.Seconds()) || apart > 0 {
		t.Errorf("in %v, %s has flashes at %v, and beeps at %v", length, name, flashes, beeps)
	}
}

// seamsOf returns where a file begins and ends, and where its recording's holes do. A programme has those cut out.
func seamsOf(r *adminpb.Recording, file *adminpb.RecordedFile) (seams []time.Duration) {
	origin := file.Span.From.AsTime()
	if r.Format == "tracks" {
		origin = r.Started.AsTime()
	}
	seams = append(seams, file.Span.From.AsTime().Sub(origin))
	for _, hole := range r.Holes {
		from, to := hole.From.AsTime(), hole.To.AsTime()
		seams = append(seams, from.Sub(origin))
		if r.Format != "tracks" && from.After(origin) {
			origin = origin.Add(to.Sub(from))
		}
		seams = append(seams, to.Sub(origin))
	}
	return append(seams, file.Span.To.AsTime().Sub(origin))
}

// checkFiles plays a finished recording of a conversation. All the time that is not listed as a hole must be there, with both voices, and in step.
func (m *meeting) checkFiles(r *adminpb.Recording) {
	m.Helper()
	// The first moments may be missing, as the recorder joins. So may a flash at each seam, and at each crash of a worker.
	whole := r.Stopped.AsTime().Sub(r.Started.AsTime())
	for _, hole := range r.Holes {
		whole -= hole.To.AsTime().Sub(hole.From.AsTime())
	}
	least, folder := whole-2*time.Second, m.folder(r)
	play := func(picture, sound *adminpb.RecordedFile, pitches ...int) (length time.Duration) {
		m.Helper()
		colours, sounds := look(m, filepath.Join(folder, picture.Name)), listen(m, filepath.Join(folder, sound.Name))
		for _, pitch := range pitches {
			checkInStep(m, picture.Name, colours, sounds(beepPitch+pitch), least-time.Duration(len(r.Holes))*time.Second, seamsOf(r, sound)...)
			if heard := lasts(sounds(pitch), true); heard < least {
				m.Errorf("%s has %v of the voice at %d Hz, of %v", sound.Name, heard, pitch, whole)
			}
		}
		return time.Duration(len(colours)) * step
	}
	var names []string
	for _, file := range r.Files {
		names = append(names, strings.TrimLeft(file.Name, "0123456789"))
	}
	// A recorder that is killed may have stored a segment that it has yet to list.
	isPlaylist := slices.Equal(names, []string{"index.m3u8"}) || len(r.Holes) > 0 && slices.Equal(names, []string{"recording.m3u8", "index.m3u8"})
	switch got := strings.Join(names, " "); {
	case r.Format == "tracks" && strings.HasPrefix(got, "-ada-microphone.mkv -ada-camera.mkv -___b_o_b_-microphone.mkv -___b_o_b_-camera.mkv"):
		play(r.Files[1], r.Files[0], adaPitch)
		play(r.Files[3], r.Files[2], bobPitch)
	case r.Format == "mp4" && got == "recording.mp4", r.Format == "hls" && isPlaylist:
		if length := play(r.Files[0], r.Files[0], adaPitch, bobPitch); length > whole+time.Second/2 {
			m.Errorf("%s lasts %v, and the time outside its holes %v", got, length, whole)
		}
		for _, live := range r.Files[1:] {
			for _, hole := range live.Holes {
				least -= hole.To.AsTime().Sub(hole.From.AsTime())
			}
			if length := time.Duration(len(look(m, filepath.Join(folder, live.Name)))) * step; length < least {
				m.Errorf("%s lasts %v, and must have %v", live.Name, length, least)
			}
		}
	default:
		m.Errorf("the files are %v", r.Files)
	}
}
