//go:build faults

package stock

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/token"
)

// playable are the options that the manual gives ffmpeg, but for a shorter wait for keyframes.
const playable = "-c:v libx264 -pix_fmt yuv420p -preset veryfast -tune zerolatency -g 15 -c:a libopus -ar 48000 -ac 2"

var publisher, viewer = token.Grants{Publish: true}, token.Grants{Subscribe: true}

// installed returns the command of a program that the Makefile takes from conda-forge.
func (s *studio) installed(program string, args ...string) *exec.Cmd {
	path, err := filepath.Abs(filepath.Join("../../../.tools/stock/bin", program))
	s.check(err)
	return s.cluster.CommandOf(cmp.Or(os.Getenv(strings.ToUpper(program)), path), args...)
}

func (s *studio) publishWithFFmpeg(identity, options string) *os.Process {
	return s.publishWithFFmpegTo("", identity, options)
}

func (s *studio) publishWithFFmpegTo(query, identity, options string) *os.Process {
	return s.publishWithFFmpegAt(s.gateway(0).URL()+"/v1/whip"+query, identity, options)
}

func (s *studio) publishWithFFmpegAt(url, identity, options string) *os.Process {
	const input = "-nostdin -v warning -re -f lavfi -i testsrc2=size=320x180:rate=30 -re -f lavfi -i sine=sample_rate=48000:samples_per_frame=960 "
	output := []string{"-f", "whip", "-authorization", s.token(identity, publisher), url}
	return s.start(s.installed("ffmpeg", append(strings.Fields(input+options), output...)...))
}

func (s *studio) publishWithGStreamer(identity string, video ...string) {
	args := []string{"testdata/publish.py", s.gateway(0).URL() + "/v1/whip", s.token(identity, publisher)}
	// Only Debian's own Python has its GStreamer bindings.
	s.start(s.cluster.CommandOf("/usr/bin/python3", append(args, video...)...))
}

func (s *studio) publishWithChromiumTo(query, identity string) {
	s.chromium().add(job{URL: s.gateway(0).URL() + "/v1/whip" + query, Token: s.token(identity, publisher)})
}

func (s *studio) playWithChromium(identity, query string) {
	s.expect(identity)
	s.chromium().add(job{Name: identity, URL: s.gateway(0).URL() + "/v1/whep" + query, Token: s.token(identity, viewer)})
}

// playWithMediaMTX has MediaMTX pull a stream, and two ffmpegs read that over RTSP: one for sound, and one that decodes the picture.
func (s *studio) playWithMediaMTX(identity, query string) {
	folder, rtsp := s.TempDir(), clustertest.FreeAddress(s)
	settings, ready := filepath.Join(folder, "mediamtx.yml"), filepath.Join(folder, "ready")
	s.check(os.WriteFile(settings, fmt.Appendf(nil, `{
		rtspAddress: %q, rtspTransports: [tcp], rtmp: false, hls: false, webrtc: false, srt: false,
		paths: {room: {source: %q, whepBearerToken: %q, whepTrackGatherTimeout: 1m, runOnReady: touch %s}}}`,
		rtsp, strings.Replace(s.gateway(0).URL(), "http", "whep", 1)+"/v1/whep"+query, s.token(identity, viewer), ready), 0o600))
	s.start(s.installed("mediamtx", settings))
	s.await("MediaMTX to have the stream", func() bool { _, err := os.Stat(ready); return err == nil })
	s.expect(identity)
	for stream, output := range map[string]struct {
		options string
		ticks   int64
	}{
		sound(identity):   {"audio -i %s -c copy", 960},
		picture(identity): {"video -threads 1 -i %s -fps_mode passthrough -enc_time_base 1/90000 -threads 1", 3000},
	} {
		frames, pipe, err := os.Pipe()
		s.check(err)
		const input = "-nostdin -v error -analyzeduration 1 -rtsp_transport tcp -allowed_media_types "
		cmd := s.installed("ffmpeg", strings.Fields(input+fmt.Sprintf(output.options, "rtsp://"+rtsp.String()+"/room")+" -flush_packets 1 -f framecrc pipe:3")...)
		cmd.ExtraFiles = []*os.File{pipe}
		s.start(cmd)
		s.check(pipe.Close())
		go func() {
			defer frames.Close()
			for lines := bufio.NewScanner(frames); lines.Scan(); {
				var timestamp int64
				if _, err := fmt.Sscanf(lines.Text(), "0, %d,", &timestamp); err == nil {
					s.noteTimed(stream, time.Now(), timestamp, output.ticks)
				}
			}
		}()
	}
}

// browser is one Chromium, showing testdata/page.html.
type browser struct {
	mu   sync.Mutex
	jobs []job
}

// job is a session for the page to open. One with a name plays, and any other publishes.
type job struct {
	Name  string `json:"name"`
	URL   string `json:"url"`
	Token string `json:"token"`
	// Mode is the scalability mode of a publisher's one stream. With none it sends simulcast.
	Mode string `json:"mode"`
}

func (b *browser) add(j job) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.jobs = append(b.jobs, j)
}

func (s *studio) chromium() *browser {
	if s.browser != nil {
		return s.browser
	}
	b, mux := new(browser), http.NewServeMux()
	mux.Handle("/", http.FileServer(http.Dir("testdata")))
	mux.HandleFunc("POST /frames", func(w http.ResponseWriter, r *http.Request) {
		var frames []struct {
			Stream string
			Number int
			AtMs   float64
		}
		_ = json.NewDecoder(r.Body).Decode(&frames) // It fails only when the browser is killed.
		for _, f := range frames {
			s.note(f.Stream, time.UnixMicro(int64(f.AtMs*1000)), uint16(f.Number))
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		_ = json.NewEncoder(w).Encode(b.jobs)
		b.jobs = nil
	})
	mux.HandleFunc("POST /error", func(_ http.ResponseWriter, r *http.Request) {
		text, _ := io.ReadAll(r.Body)
		s.Errorf("the page has failed: %s", text)
	})
	server := httptest.NewServer(mux)
	s.Cleanup(server.Close)
	// Its files go with the cluster's, since the browser's helpers may write to them until the cluster ends them.
	args := strings.Fields("--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update --disable-sync " +
		"--disable-audio-output --autoplay-policy=no-user-gesture-required --use-fake-device-for-media-stream --use-fake-ui-for-media-stream " +
		"--allow-loopback-in-peer-connection --disable-features=WebRtcHideLocalIpsWithMdns,MediaRouter")
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox")
	}
	profile := filepath.Join(s.cluster.Logs(), "chromium")
	cmd := s.cluster.CommandOf(cmp.Or(os.Getenv("CHROMIUM"), "chromium"), slices.Concat(args, []string{
		"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + profile, server.URL + "/page.html",
	})...)
	cmd.Env = append(os.Environ(), "PULSE_SERVER=unix:/dev/null", "TMPDIR="+s.cluster.Logs())
	s.start(cmd)
	s.browser = b
	return b
}
