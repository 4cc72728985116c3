//go:build faults

package recording

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// BenchmarkRecording prints the figures of docs/recording.md. Run it with -benchtime 1x.
func BenchmarkRecording(b *testing.B) {
	for _, room := range []struct{ cameras, audience int }{{3, 0}, {49, 1000}} {
		b.Run(fmt.Sprint(room.cameras+room.audience, " people"), func(b *testing.B) {
			m := newMeeting(b, cluster.Config{Recorders: 1, Loops: 8}, nil)
			for i := range room.cameras + room.audience {
				if p := m.enter(fmt.Sprint("person", i)); i >= room.audience {
					p.quiet.Store(i > room.audience)
					p.hum(adaPitch)
					p.play(client.TrackConfig{Source: signalpb.Source_SOURCE_CAMERA}, clip(b, "testsrc2=1280x720:30 -c:v libvpx -auto-alt-ref 0 -b:v 1500k"))
				}
			}
			for _, format := range []string{"mp4", "tracks"} {
				m.measure(&adminpb.StartRecording{Format: format})
			}
		})
	}
}

// BenchmarkNinePeople records each layout at 720p, of cameras that send three layers, and of those that send only the largest.
// FILM may name a film of 720p, whose first second they show in place of a test picture.
func BenchmarkNinePeople(b *testing.B) {
	layers := []client.Layer{{Width: 320, Height: 180, Bitrate: 150_000}, {Width: 640, Height: 360, Bitrate: 500_000}, {Width: 1280, Height: 720, Bitrate: 1_500_000}}
	for _, codec := range []string{"vp8", "vp9"} {
		for _, sent := range [][]client.Layer{layers, layers[2:]} {
			b.Run(fmt.Sprint(codec, " in ", len(sent), " layers"), func(b *testing.B) { recordNine(b, codec == "vp9", sent) })
		}
	}
}

func recordNine(b *testing.B, vp9 bool, sent []client.Layer) {
	m, camera := newMeeting(b, cluster.Config{Recorders: 1}, nil), client.TrackConfig{Source: signalpb.Source_SOURCE_CAMERA, Layers: sent}
	source, encoder, share := "testsrc2=1280x720:30", "libvpx -auto-alt-ref 0", 1.0
	if film := os.Getenv("FILM"); film != "" {
		source = "movie=" + film
	}
	if vp9 {
		encoder, share, camera.OnCodec = "libvpx-vp9 -deadline realtime -cpu-used 7 -lag-in-frames 0", 0.7, func(signalpb.Codec) {}
	}
	var clips [][][]byte
	for _, l := range sent {
		kbit := share * float64(l.Bitrate) / 1000
		args := fmt.Sprintf("%s,scale=%d:%d -c:v %s -b:v %.0fk", source, l.Width, l.Height, encoder, kbit)
		if len(sent) > 1 {
			args += fmt.Sprintf(" -minrate %.0fk -maxrate %.0fk -error-resilient 1", kbit, kbit)
			args += fmt.Sprintf(" -ts-parameters ts_number_layers=3:ts_layering_mode=3:ts_target_bitrate=%.0f,%.0f,%.0f", 0.5*kbit, 0.7*kbit, kbit)
		}
		clips = append(clips, clip(b, args))
	}
	for i, name := range []string{"Ada Lovelace", "李雷", "محمد الخوارزمي", "שרה כהן", "प्रिया शर्मा", "Анна Ёлкина", "สมชาย ใจดี", `{\b1}100% \N'x';`, "김민준 さくら"} {
		p := m.enter(name)
		p.quiet.Store(i > 0)
		p.hum(adaPitch)
		p.play(camera, clips...)
	}
	for _, layout := range []string{"grid", "speaker"} {
		m.measure(&adminpb.StartRecording{Format: "mp4", Layout: layout})
	}
}

func (m *meeting) measure(wish *adminpb.StartRecording) {
	pid, _ := m.cluster.Process("rec1").PID()
	// The kernel counts in hundredths of a second, and adds ffmpeg's share once that has ended.
	used := func() (own, children float64) {
		process, err := procfs.NewProc(pid)
		check(m, err)
		stat, err := process.Stat()
		check(m, err)
		return stat.CPUTime(), float64(stat.CUTime+stat.CSTime) / 100
	}
	timed := func(do func()) time.Duration {
		began := time.Now()
		do()
		return time.Since(began).Round(100 * time.Microsecond)
	}
	const length = 15 * time.Second
	var id string
	var r *adminpb.Recording
	own, children := used()
	start := timed(func() { id = m.start(wish) })
	active := timed(func() { m.awaitState("active", id) })
	time.Sleep(length - active)
	get, stop := timed(func() { m.get(id) }), timed(func() { m.stop(id) })
	finish := timed(func() { r = m.awaitEnd(id, unbroken) })
	ownAfter, childrenAfter := used()
	if keep := os.Getenv("KEEP_RECORDINGS"); keep != "" { // A folder, for looking at them.
		check(m, os.CopyFS(filepath.Join(keep, id), os.DirFS(r.Location)))
	}
	var size uint64
	var first, last time.Duration = length, 0
	holes := len(r.Holes)
	for _, file := range r.Files {
		began := file.Span.GetFrom().AsTime().Sub(r.Started.AsTime()).Round(time.Millisecond)
		size, holes, first, last = size+file.Size, holes+len(file.Holes), min(first, began), max(last, began)
	}
	_, _ = fmt.Fprintf(m.Output(), "%s: calls %v %v %v; media from %v to %v; active %v; finished %v; cores %.2f + %.2f; %d files, %d MB, %d holes\n", wish.Format+" "+wish.Layout, start, get, stop,
		first, last, active, finish, (ownAfter-own)/length.Seconds(), (childrenAfter-children)/length.Seconds(), len(r.Files), size/1e6, holes)
}

// BenchmarkFinishingAnHour makes an MP4 file of an hour at 720p.
func BenchmarkFinishingAnHour(b *testing.B) {
	for _, kind := range []string{"folder", "bucket"} {
		b.Run(kind, func(b *testing.B) {
			var store storage.Storage = storage.Folder(b.TempDir())
			if kind == "bucket" {
				store = newBucket(b).storage()
			}
			const segments, each = 1800, 2 * time.Second
			source := write(b, "source.mkv", "")
			run(b, "ffmpeg", strings.Fields("-f lavfi -i testsrc2=1280x720:30 -f lavfi -i sine=r=48000 -t 8 -bf 0 -g 60 -b:v 2500k -y "+source)...)
			hour := run(b, "ffmpeg", strings.Fields("-stream_loop -1 -i "+source+" -t 3600 -c copy -pes_payload_size 0 -f mpegts -")...)
			for b.Loop() {
				b.StopTimer()
				start := time.Now()
				place := parts.PlaceOf(store, "room", fmt.Sprint(start.UnixNano()))
				w := parts.Begin(b.Context(), place, start, 1)
				for i := range segments {
					at := start.Add(time.Duration(i) * each)
					w.AppendProgramme(slices.Clip(hour[i*len(hour)/segments:(i+1)*len(hour)/segments]), at, at.Add(each))
					time.Sleep(10 * time.Millisecond) // So that most become a piece of their own.
				}
				check(b, w.Close())
				b.StartTimer()
				r, err := parts.Finish(b.Context(), place, &adminpb.Recording{Format: "mp4", Started: timestamppb.New(start)}, "ffmpeg")
				check(b, err)
				b.SetBytes(int64(r.Files[0].Size))
			}
		})
	}
}

// BenchmarkAStreamThroughKills times what a viewer of an RTMP server misses when the room's worker is killed, and then its recorder.
func BenchmarkAStreamThroughKills(b *testing.B) {
	server, url := newRTMPServer(b)
	m := newMeeting(b, cluster.Config{Workers: 2, Recorders: 1}, nil)
	m.converse()
	id := m.start(&adminpb.StartRecording{Url: url, Height: 360})
	m.awaitState("active", id)
	m.addRecorder()
	watch := func(unit string) {
		film := filepath.Join(b.TempDir(), "film.flv")
		run(b, "ffmpeg", "-i", url, "-t", "6", "-c", "copy", film)
		voice := listen(b, film)(bobPitch)
		if lasts(voice, true) < 4*time.Second || !strings.HasSuffix(scenes(look(b, film)), "r") {
			b.Error("the stream lacks its voice or its picture")
		}
		b.ReportMetric(float64(lasts(voice, false).Milliseconds()), unit)
	}

	owner := m.cluster.Process(m.host.Session().Worker)
	time.AfterFunc(3*time.Second, func() { _ = owner.Kill() }) // The check below shows whether it has died.
	watch("ms-silent-at-worker-kill")
	if m.host.Session().Worker == owner.Name || server.streams() != 1 {
		b.Errorf("the room is on %s, and the stream has had %d connections", m.host.Session().Worker, server.streams())
	}

	killed := time.Now()
	check(b, m.cluster.Process("rec1").Kill())
	await(b, "the next recorder's connection", func() bool { return server.streams() == 2 })
	b.ReportMetric(float64(time.Since(killed).Milliseconds()), "ms-to-next-recorder")
	watch("ms-silent-afterwards")
	m.awaitState("active", id)
	m.stop(id)
	m.awaitEnd(id, "starting active interrupted active finishing finished")
}
