package programme

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
)

const (
	// aacFrame is in samples. The encoder puts a frame of its own first, so that much of the sound is left out.
	aacFrame = 1024
	// These count the pictures from one keyframe to the next. A segment's are exactly 75 frames of AAC,
	// so a part that ends in a crash has as much sound as picture. Streaming services ask for 2 s.
	segmentFrames, streamFrames = 48, 2 * frameRate
	// An ffmpeg that takes nothing for stuckAfter is replaced. A stream's has streamTimeout, since its network may stall, and another's would too.
	stuckAfter, streamTimeout = 8 * time.Second, 15 * time.Second
	// watchEvery is how often a stream's connection is looked at.
	watchEvery = 500 * time.Millisecond
)

var (
	errStuck   = errors.New("ffmpeg has stopped taking media")
	errStalled = errors.New("the stream's server has stopped taking it")
)

// encoder is the ffmpeg that turns raw pictures and sound into H.264 and AAC.
type encoder struct {
	Config
	process              *ffmpeg.Process
	video, audio, output *os.File
	// ended counts the inputs that are closed.
	ended atomic.Int32
}

// startEncoder starts one whose first frame has a number.
func startEncoder(ctx context.Context, cfg Config, first int) (*encoder, error) {
	const atOnce = "-probesize 32 -analyzeduration 1 -thread_queue_size 16"
	kilobits := cfg.width() * cfg.Height / 300 // 3 Mbit/s at 720p.
	args := strings.Fields(fmt.Sprintf(`
		%[1]s -f rawvideo -pixel_format yuv420p -video_size %[2]dx%[3]d -framerate %[4]d -i pipe:3
		%[1]s -f f32le -ar %[5]d -ac %[6]d -i pipe:4
		-filter_threads 1 -threads 4 -c:v libx264 -preset superfast -tune zerolatency -x264-params sliced-threads=0 -crf 24 -maxrate %[7]dk -bufsize %[8]dk -sc_threshold 0
		-af atrim=start_sample=%[9]d,alimiter=level=disabled -c:a aac -aac_coder fast -b:a 128k`,
		atOnce, cfg.width(), cfg.Height, frameRate, sampleRate, channels, kilobits, 2*kilobits, aacFrame))
	if cfg.URL == nil {
		if first > 0 { // It counts its packets afresh.
			args = append(args, "-output_ts_offset", fmt.Sprint(lengthOf(first).Seconds()), "-mpegts_flags", "initial_discontinuity")
		}
		// With these periods the muxer repeats its tables only before each keyframe, which is where segments begin.
		args = append(append(args, "-g", fmt.Sprint(segmentFrames)), strings.Fields("-f mpegts -pat_period 1000000 -sdt_period 1000000 -pes_payload_size 0 -flush_packets 1 pipe:5")...)
	} else {
		if cfg.URL.TLS() {
			args = append(args, "-tls_verify", "1") // By default ffmpeg 5.1 takes any certificate.
		}
		args = append(append(args, strings.Fields("-progress pipe:5 -rw_timeout 10000000 -f flv -flvflags no_duration_filesize")...), "-g", fmt.Sprint(streamFrames), cfg.URL.WithSecrets())
	}
	process, pipes, err := ffmpeg.Start(ctx, cfg.FFmpeg, args, []ffmpeg.Direction{ffmpeg.In, ffmpeg.In, ffmpeg.Out})
	if err != nil {
		return nil, err
	}
	ffmpeg.Widen(pipes[0])
	return &encoder{Config: cfg, process: process, video: pipes[0], audio: pipes[1], output: pipes[2]}, nil
}

func (e *encoder) timeout() time.Duration {
	if e.URL != nil {
		return streamTimeout
	}
	return stuckAfter
}

func (e *encoder) write(input *os.File, data []byte) error {
	_ = input.SetWriteDeadline(time.Now().Add(e.timeout())) // The write fails too, if the pipe is closed.
	switch _, err := input.Write(data); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return errStuck
	case err != nil:
		return cmp.Or(e.wait(), err)
	}
	return nil
}

// end closes an input. After both, the encoder has only its last frames to put out.
func (e *encoder) end(input *os.File) error {
	if e.ended.Add(1) == 2 {
		_ = e.output.SetReadDeadline(time.Now().Add(e.timeout()))
	}
	return input.Close()
}

// drain reads what the encoder puts out, until it has ended. It calls flowing at the first byte, and take with each whole segment.
func (e *encoder) drain(flowing func(), take func(segment)) error {
	output := bufio.NewReaderSize(e.output, 64<<10)
	_, err := output.Peek(1)
	if err == nil {
		flowing()
	}
	var last segment
	if e.URL != nil {
		_, err = io.Copy(io.Discard, output)
	} else {
		last, err = cutSegments(output, take)
	}
	if err != nil {
		return fmt.Errorf("reading from ffmpeg: %w", err)
	}
	if err := e.wait(); err != nil {
		return err
	}
	if last.frames > 0 {
		take(last)
	}
	return nil
}

// watch keeps stalled up to date with a stream's connection, until the encoder ends or a stall has lasted too long.
func (e *encoder) watch(stalled *atomic.Bool) error {
	ticks := time.Tick(watchEvery)
	for inARow := 0; inARow < int(streamTimeout/watchEvery); {
		select {
		case <-e.process.Done:
			return nil
		case <-ticks:
		}
		inARow++
		if !e.process.Stalled() {
			inARow = 0
		}
		stalled.Store(inARow > 1) // A healthy server's window may close for a moment.
	}
	return errStalled
}

func (e *encoder) wait() error {
	err := e.process.Wait()
	if err != nil && e.URL != nil {
		return errors.New(e.URL.Redact(err.Error()))
	}
	return err
}
