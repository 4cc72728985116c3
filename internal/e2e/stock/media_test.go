//go:build faults

package stock

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAViewerFollowsTheScreenAndTheTalkerWithNoGateway(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 1, Relays: 1})
	// Each publisher's picture has its own width.
	const talker, other, screen = 480, 320, 640
	shows := func(width int) {
		t.Helper()
		stream, from := fmt.Sprintf("%s of width %d", picture("viewer"), width), time.Now()
		s.await(stream, func() bool { return s.since(stream, from).frames >= 10 })
		s.await("sound beside "+stream, func() bool { return s.since(sound("viewer"), from).frames >= 10 })
	}
	s.playWithChromium("viewer", "")
	s.await("the viewer", func() bool { return s.participant("viewer") != nil })
	ffmpeg := s.publishWithFFmpeg("talker", playable+" -s 480x270")
	shows(talker)

	slides := s.publishWithFFmpegTo("?source=screen", "slides", playable+" -s 640x360")
	shows(screen)
	s.check(slides.Signal(os.Interrupt))
	s.awaitLeave("slides", signalpb.Leave_REASON_LEFT)
	shows(talker)

	s.publishWithGStreamer("other") // It has another codec, too.
	s.watch("other")
	s.flows("from the next talker", 1)
	s.check(s.gateway(0).Kill())
	s.check(ffmpeg.Kill())
	shows(other)
	s.revive(s.gateway(0))
	s.awaitLeave("talker", signalpb.Leave_REASON_TIMED_OUT)
	shows(other)
}

func TestBFramesAreReportedAndAViewerCanWaitForHerPerson(t *testing.T) {
	t.Parallel()
	s := newStudio(t, cluster.Config{Gateways: 1, Workers: 1, Relays: 1})
	problem := func() string { return s.participant("encoder").GetAttributes()["lantern.problem"] }
	s.playWithChromium("viewer", "?identity=late&transport=tcp")
	s.await("the viewer", func() bool { return s.participant("viewer") != nil })
	// This one never connects, so its time-out shows that the viewer has been sent nothing for as long.
	s.post("/v1/whip", s.captured("whip-ffmpeg-9.0.2"), s.token("absent", publisher))

	// ffmpeg refuses to send B-frames itself.
	film := filepath.Join(t.TempDir(), "film.mkv")
	s.check(s.installed("ffmpeg", strings.Fields("-f lavfi -i testsrc2=size=160x90:duration=60 -c:v libx264 -preset veryfast -bf 2 "+film)...).Run())
	s.publishWithGStreamer("encoder", film)
	s.await("a report of B-frames", func() bool { return strings.Contains(problem(), "B-frames") })
	s.publishWithFFmpeg("encoder", playable)
	s.awaitLeave("encoder", signalpb.Leave_REASON_REPLACED)
	s.watch("encoder")

	s.awaitLeave("absent", signalpb.Leave_REASON_TIMED_OUT)
	s.publishWithFFmpeg("late", playable)
	s.flows("at last", settled)
	if strings.Contains(problem(), "B-frames") {
		t.Errorf("the next stream has the problem %q", problem())
	}
}
