package parts

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/recorder/programme"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// makeProgramme makes the one file of the format MP4, M4A or Ogg.
func (f *finisher) makeProgramme(ctx context.Context) ([]*adminpb.RecordedFile, error) {
	name := cmp.Or(recording.PlainName(f.recording.Name), "recording") + "." + cmp.Or(f.recording.Format, recording.MP4)
	shares, described, length := f.programme(name)
	size, err := f.ensure(ctx, name, func() error {
		// The file has no name, so that it goes even if the recorder dies.
		film, err := os.CreateTemp("", "lantern-recorder-")
		if err != nil {
			return err
		}
		defer func() { _ = film.Close() }()
		if err := cmp.Or(os.Remove(film.Name()), f.remux(ctx, shares, length, film)); err != nil {
			return err
		}
		size, err := film.Seek(0, io.SeekEnd)
		if err != nil {
			return err
		}
		return f.Create(ctx, f.path(name), io.NewSectionReader(film, 0, size), size)
	})
	described.Size = size
	return []*adminpb.RecordedFile{described}, err
}

// remux copies transport streams into one file, one after another.
func (f *finisher) remux(ctx context.Context, shares []file, length time.Duration, film *os.File) error {
	// Each starts exactly where the last one's sound ends. Many players ignore the times of sound, so any gap or overlap would put it out of step.
	const firstSharePipe = 4
	var list []byte
	for i, share := range shares {
		list = fmt.Appendf(list, "file pipe:%d\nduration %dus\n", firstSharePipe+i, programme.SoundLength(share.Span.length()).Microseconds())
	}
	// The index goes first, so that the file plays while it is fetched. A second has 77 frames, each of which takes at most 44 bytes there.
	indexSize := 8<<10 + int(length.Seconds()+float64(len(shares)))*77*44
	output, check := fmt.Sprintf("-c copy -moov_size %d -f mp4", indexSize), checkIndexed
	switch f.recording.Format {
	case recording.M4A:
		output = "-vn " + output
	case recording.Ogg:
		output, check = "-vn -c:a libopus -b:a 96k -compression_level 4 -fflags +bitexact -f ogg", checkEnded
	}
	args := fmt.Sprintf("-f concat -safe 0 -protocol_whitelist pipe -i pipe:3 %s -y /dev/fd/%d", output, firstSharePipe+len(shares))
	ctx, cancel := context.WithTimeout(ctx, time.Minute+length) // Only an ffmpeg that stands still is slower than the meeting was.
	defer cancel()
	process, pipes, err := ffmpeg.Start(ctx, f.ffmpeg, strings.Fields(args), slices.Repeat([]ffmpeg.Direction{ffmpeg.In}, 1+len(shares)), film)
	if err != nil {
		return err
	}
	_, err = pipes[0].Write(list)
	for i, pipe := range pipes {
		if i > 0 && err == nil {
			err = f.copyShares(ctx, pipe, shares[i-1:i])
		}
		_ = pipe.Close()
	}
	// The parts are removed afterwards, so the exit status alone is not trusted.
	ended := cmp.Or(process.Wait(), check(film))
	if errors.Is(err, syscall.EPIPE) {
		return cmp.Or(ended, err)
	}
	return cmp.Or(err, ended)
}

// checkIndexed fails unless an MP4 file has an index, and boxes that fill it exactly (ISO/IEC 14496-12, section 4.2).
func checkIndexed(film *os.File) error {
	end, err := film.Seek(0, io.SeekEnd)
	offset, indexed := int64(0), false
	for box := make([]byte, 16); err == nil && offset < end; {
		_, err = film.ReadAt(box, offset)
		size := int64(binary.BigEndian.Uint32(box))
		if size == 1 {
			size = int64(binary.BigEndian.Uint64(box[8:]))
		}
		if size <= 0 {
			break
		}
		offset, indexed = offset+size, indexed || string(box[4:8]) == "moov"
	}
	if offset != end || !indexed {
		return cmp.Or(err, fmt.Errorf("ffmpeg did not complete the MP4 file: %s may be full", os.TempDir()))
	}
	return err
}

// checkEnded fails unless an Ogg file has pages that fill it exactly, the last of which ends its stream (RFC 3533, section 6).
func checkEnded(sound *os.File) error {
	const headerSize, flags, endOfStream = 27, 5, 4
	end, err := sound.Seek(0, io.SeekEnd)
	offset, page := int64(0), make([]byte, headerSize+255)
	for err == nil && offset < end {
		_, err = sound.ReadAt(page[:min(int64(len(page)), end-offset)], offset)
		offset += headerSize
		for _, size := range page[headerSize:][:page[headerSize-1]] {
			offset += 1 + int64(size)
		}
	}
	if offset != end || page[flags]&endOfStream == 0 {
		return cmp.Or(err, fmt.Errorf("ffmpeg did not complete the Ogg file: %s may be full", os.TempDir()))
	}
	return err
}
