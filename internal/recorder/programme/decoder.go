package programme

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// decodeTimeout is how long a picture is waited for, once ffmpeg has read all frames. A damaged frame never yields one.
	decodeTimeout = 700 * time.Millisecond
	// picturesAhead lets the decoder work through a batch of frames without a stop.
	picturesAhead = 2 * batchFrames
)

// decoder is an ffmpeg that turns a track's frames into pictures of one size. Twice a frame's number stands in for its time,
// plus one if no picture is wanted of it.
type decoder struct {
	codec signalpb.Codec
	size  image.Point
	stop  context.CancelFunc
	// input is nil if ffmpeg did not start. err is why the decoder has ended, once pictures is closed.
	input *os.File
	err   error
	ended atomic.Bool
	// sent is the number of the last frame, and queued has when each frame after the shown one was sent.
	sent     int64
	queued   []time.Time
	thinning thinning

	mu sync.Mutex
	// unwritten is what waits for the pipe, and written counts what has entered it.
	unwritten [][]byte
	written   int
	more      chan struct{}

	pictures chan picture
	// shown is the newest picture that was asked for, and ahead may be one from after it.
	shown, ahead picture
	// free is when ffmpeg was first seen to read, and later when a picture last left the channel.
	// Until then it may have been starting, or waiting for room.
	free time.Time
}

type picture struct {
	number int64
	canvas *canvas
}

// startDecoder starts one whose first frame will have a number. If that fails, through says so.
func startDecoder(ctx context.Context, cfg Config, codec signalpb.Codec, size image.Point, first int64) *decoder {
	// The flags before the input make ffmpeg put each picture out at once, which a still screen needs. A picture's number goes to a pipe of its own.
	args := strings.Fields(fmt.Sprintf(`
		-probesize 32 -analyzeduration 1 -fflags +noparse+nofillin -flags low_delay -threads 1 -max_pixels 33177600 -copyts -f ivf -i pipe:3
		-filter_threads 1 -vf select='not(mod(pts,2))',scale='clip(2*round(%[2]d*a/2),2,%[1]d)':'clip(2*round(%[1]d/a/2),2,%[2]d)':flags=area,format=yuv420p,pad=%[1]d:%[2]d:-1:-1,setsar=1,metadata=add:k:v,metadata=print:direct=1:file=pipe\\:5
		-fps_mode passthrough -enc_time_base 1:1000 -threads 1 -flush_packets 1 -f rawvideo pipe:4`, size.X, size.Y))
	if codec == signalpb.Codec_CODEC_VP9 && cfg.Libraries.VP9 {
		args = append([]string{"-c:v", "libvpx-vp9"}, args...)
	}
	d := &decoder{codec: codec, size: size, sent: first - 1, unwritten: [][]byte{ivfHeader(codec)}, more: make(chan struct{}, 1), pictures: make(chan picture, picturesAhead)}
	ctx, d.stop = context.WithCancel(ctx)
	process, pipes, err := ffmpeg.Start(ctx, cfg.FFmpeg, args, []ffmpeg.Direction{ffmpeg.In, ffmpeg.Out, ffmpeg.Out})
	if err != nil {
		d.end(err)
		return d
	}
	d.input = pipes[0]
	go d.write(ctx)
	go func() {
		d.read(ctx, pipes[1], pipes[2])
		d.end(cmp.Or(process.Wait(), errors.New("ffmpeg's decoder has ended")))
	}()
	return d
}

var fourCCs = map[signalpb.Codec]string{
	signalpb.Codec_CODEC_VP8: "VP80", signalpb.Codec_CODEC_VP9: "VP90", signalpb.Codec_CODEC_AV1: "AV01", signalpb.Codec_CODEC_H264: "H264",
}

// ivfHeader has a size of 2 by 2, which each keyframe overrides, and times in milliseconds.
func ivfHeader(codec signalpb.Codec) []byte {
	return slices.Concat([]byte("DKIF\x00\x00\x20\x00"+fourCCs[codec]+"\x02\x00\x02\x00\xe8\x03\x00\x00\x01\x00\x00\x00"), make([]byte, 8))
}

// decode queues the next frame. Of those that can be spared, about half yield no picture.
func (d *decoder) decode(frame videoFrame, spare bool) {
	d.sent++
	d.queued = append(d.queued, time.Now())
	stamp := 2 * uint64(d.sent)
	switch d.thinning.next(frame, spare) {
	case leftOut:
		return
	case onlyDecoded:
		stamp++
	case drawn:
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(frame.data))), stamp)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unwritten = append(d.unwritten, append(header, frame.data...))
	actor.Signal(d.more)
}

func (d *decoder) write(ctx context.Context) {
	for {
		for next := d.next(0); next != nil; next = d.next(len(next)) {
			_, _ = d.input.Write(next) // If the decoder has ended, its reader says so.
		}
		select {
		case <-d.more:
		case <-ctx.Done():
			return
		}
	}
}

// next takes the size of what it returned last, or 0 to begin, and returns what is to be written now, or nil.
func (d *decoder) next(written int) []byte {
	d.mu.Lock()
	defer d.mu.Unlock()
	if written > 0 {
		d.unwritten, d.written = d.unwritten[1:], d.written+written
	}
	if len(d.unwritten) == 0 {
		return nil
	}
	return d.unwritten[0]
}

// progress returns about how many bytes ffmpeg has read, and whether that is all.
func (d *decoder) progress() (read int, all bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	unread := ffmpeg.Unread(d.input)
	return d.written - unread, unread == 0 && len(d.unwritten) == 0
}

func (d *decoder) read(ctx context.Context, output, numbers io.Reader) {
	// Besides those in the channel, one is shown, one is ahead and one is being read.
	buffers := slices.Collect(slices.Chunk(make([]byte, (picturesAhead+3)*pictureSize(d.size)), pictureSize(d.size)))
	for lines, count := bufio.NewScanner(numbers), 0; lines.Scan(); {
		data := buffers[count%len(buffers)]
		next := picture{canvas: new(canvasOf(data, d.size))}
		if _, err := fmt.Sscanf(lines.Text(), "frame:%d pts:%d", new(int), &next.number); err != nil {
			continue
		}
		next.number /= 2
		if _, err := io.ReadFull(output, data); err != nil {
			return
		}
		select {
		case d.pictures <- next:
			count++
		case <-ctx.Done():
			return
		}
	}
}

// through returns the newest picture up to that of a frame, or nil if there is none. It is valid until the next call.
func (d *decoder) through(number int64) (*canvas, error) {
	d.queued = d.queued[len(d.queued)-int(d.sent-number)-1:]
	for d.ahead.number <= number {
		if d.ahead.canvas != nil {
			d.shown, d.ahead = d.ahead, picture{}
		}
		if d.shown.number == number {
			break
		}
		if err := d.await(d.queued[0]); err != nil || d.ahead.canvas == nil {
			return d.shown.canvas, err
		}
	}
	return d.shown.canvas, nil
}

// await takes the next picture, unless ffmpeg has read everything and makes none of a frame that was queued at some time.
func (d *decoder) await(queued time.Time) error {
	const pollEvery = 2 * time.Millisecond
	for lastRead, moved := 0, time.Now(); ; {
		read, all := d.progress()
		if read > 0 && d.free.IsZero() {
			d.free = time.Now()
		}
		switch {
		case len(d.pictures) > 0:
		case all && min(time.Since(queued), time.Since(d.free)) > decodeTimeout && !d.ended.Load():
			return nil
		case read != lastRead:
			lastRead, moved = read, time.Now()
		case time.Since(moved) > stuckAfter:
			return errStuck
		}
		select {
		case d.ahead = <-d.pictures:
			d.free = time.Now()
			if d.ahead.canvas == nil {
				return d.err
			}
			return nil
		case <-time.After(pollEvery):
		}
	}
}

func (d *decoder) end(err error) {
	d.err = err
	d.ended.Store(true)
	close(d.pictures)
}
