package programme

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// decodePatience is how long a picture is waited for. A frame that is damaged never yields one.
	decodePatience = 700 * time.Millisecond
	// maxQueued frames may wait for a decoder. That is more than maxLag of any real track.
	maxQueued = 4096
)

// decoder is an ffmpeg that turns one codec's frames into pictures of the programme's size. It serves
// one track after another, since each begins with a keyframe. A frame's number stands in for its time.
type decoder struct {
	process *ffmpeg.Process
	frames  chan []byte
	sent    int64
	// written counts the header, and the frames that ffmpeg has taken.
	written atomic.Int64

	pictures chan picture
	// shown is the newest picture that was asked for, and ahead may be one from after it.
	shown, ahead picture
	// taken is when a picture last left the channel. Until then the decoder may have been waiting for that.
	taken time.Time
}

type picture struct {
	number int64
	data   []byte
}

func startDecoder(ctx context.Context, cfg Config, codec signalpb.Codec) (*decoder, error) {
	// The flags before the input make ffmpeg put each picture out at once, which a still screen needs. A picture's number goes to a pipe of its own.
	args := strings.Fields(fmt.Sprintf(`
		-probesize 32 -analyzeduration 1 -fflags +noparse+nofillin -flags low_delay -threads 1 -max_pixels 33177600 -copyts -f ivf -i pipe:3
		-filter_threads 1 -vf scale='clip(2*round(%[2]d*a/2),2,%[1]d)':'clip(2*round(%[1]d/a/2),2,%[2]d)',format=yuv420p,pad=%[1]d:%[2]d:-1:-1,setsar=1,metadata=add:k:v,metadata=print:direct=1:file=pipe\\:5
		-fps_mode passthrough -enc_time_base 1:1000 -threads 1 -flush_packets 1 -f rawvideo pipe:4`, cfg.width(), cfg.Height))
	process, pipes, err := ffmpeg.Start(ctx, cfg.FFmpeg, args, []ffmpeg.Direction{ffmpeg.In, ffmpeg.Out, ffmpeg.Out})
	if err != nil {
		return nil, err
	}
	d := &decoder{process: process, frames: make(chan []byte, maxQueued), pictures: make(chan picture, picturesAhead)}
	d.frames <- ivfHeader(codec)
	go d.write(pipes[0])
	go d.read(ctx, pipes[1], pipes[2], cfg.pictureSize())
	return d, nil
}

// ivfHeader has a size of 2 by 2, which each keyframe overrides, and times in milliseconds.
func ivfHeader(codec signalpb.Codec) []byte {
	name := map[signalpb.Codec]string{signalpb.Codec_CODEC_VP8: "VP80", signalpb.Codec_CODEC_H264: "H264"}[codec]
	return slices.Concat([]byte("DKIF\x00\x00\x20\x00"+name+"\x02\x00\x02\x00\xe8\x03\x00\x00\x01\x00\x00\x00"), make([]byte, 8))
}

// decode queues a frame, and returns its number.
func (d *decoder) decode(frame []byte) (int64, error) {
	d.sent++
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), uint64(d.sent))
	select {
	case d.frames <- append(header, frame...):
		return d.sent, nil
	default:
		return 0, errStuck
	}
}

func (d *decoder) write(input io.Writer) {
	for {
		select {
		case frame := <-d.frames:
			_, _ = input.Write(frame) // If the decoder has ended, its reader says so.
			d.written.Add(1)
		case <-d.process.Done:
			return
		}
	}
}

// picturesAhead lets the decoder work while the encoder is fed.
const picturesAhead = 2

func (d *decoder) read(ctx context.Context, output, numbers io.Reader, size int) {
	defer close(d.pictures)
	// Besides those in the channel, one is shown, one is ahead and one is being read.
	buffers := slices.Collect(slices.Chunk(make([]byte, (picturesAhead+3)*size), size))
	for lines, count := bufio.NewScanner(numbers), 0; lines.Scan(); {
		next := picture{data: buffers[count%len(buffers)]}
		if _, err := fmt.Sscanf(lines.Text(), "frame:%d pts:%d", new(int), &next.number); err != nil {
			continue
		}
		if _, err := io.ReadFull(output, next.data); err != nil {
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

// through returns the newest picture up to that of a frame which was queued at some time, or nil if there is none.
// It is valid until the next call.
func (d *decoder) through(number int64, queued time.Time) ([]byte, error) {
	for d.ahead.number <= number {
		if d.ahead.data != nil {
			d.shown, d.ahead = d.ahead, picture{}
		}
		if d.shown.number == number {
			break
		}
		patience := max(decodePatience-min(time.Since(queued), time.Since(d.taken)), time.Millisecond)
		unwritten := d.written.Load() <= number
		if unwritten {
			patience = stuckAfter
		}
		select {
		case d.ahead = <-d.pictures:
			d.taken = time.Now()
			if d.ahead.data == nil {
				return nil, cmp.Or(d.process.Wait(), errors.New("ffmpeg's decoder has ended"))
			}
		case <-time.After(patience):
			if unwritten && d.written.Load() <= number {
				return nil, errStuck
			}
			return d.shown.data, nil
		}
	}
	return d.shown.data, nil
}
