package programme

import (
	"context"
	"image"
	"log/slog"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// mostKept is how many bytes of a track are kept from its last keyframe on, for a decoder that has to be replaced.
	mostKept = 8 << 20
	// longestReplay is how many frames are decoded again only to get pictures of a new size.
	longestReplay = 2 * frameRate
	// mostUnshown frames in a row may yield no picture, before the track counts as missing.
	mostUnshown = 10
	// A decoder gets its frames in batches of about batchFrames, which it decodes while its last pictures are still in the CPU's cache.
	// A batch goes when its first frame is due within batchLead.
	batchFrames, batchLead = 15, 400 * time.Millisecond
	// At half the rate, a frame is left out only if the next comes within shortGap.
	shortGap = 45 * time.Millisecond
	// A track gets a new decoder at most every restartEvery, and is asked for a keyframe at most every askEvery.
	restartEvery, askEvery = time.Second, 3 * time.Second
)

// videoFrame is a track's frame as it came.
type videoFrame struct {
	track uint32
	codec signalpb.Codec
	at    time.Time
	key   bool
	data  []byte
	// These two are as in client.Frame.
	temporal  uint8
	layerSync bool
}

// feed turns one track's frames into pictures of its tile's size. ffmpeg's size is fixed when it starts, so a tile that changes
// gets a new decoder, from a keyframe on. Until there is one, the canvas scales the old decoder's pictures.
type feed struct {
	Config
	ctx     context.Context
	keyless chan<- uint32
	// frames begins with a keyframe, unless that is too far back. Its first has the number first, counted from 1.
	frames []videoFrame
	first  int64
	// size counts their bytes, and due the frames whose time has come.
	size, due int

	decoder *decoder
	// halfRate is as in the track's tile.
	halfRate bool
	// The decoder's first frame had the number began. One that had failed began at failedAt.
	began, failedAt int64
	started, asked  time.Time
	// shown is the newest picture, or nil, and blindSince is when pictures stopped coming, or zero.
	shown      *canvas
	blindSince time.Time
}

func (f *feed) add(frame videoFrame) {
	f.frames, f.size = append(f.frames, frame), f.size+len(frame.data)
}

// advance forgets the frames that no picture from some time on needs.
func (f *feed) advance(at time.Time) {
	needed := 0
	for ; f.due < len(f.frames) && !f.frames[f.due].at.After(at); f.due++ {
		if f.frames[f.due].key {
			needed = f.due
		}
	}
	f.send(at)
	if f.decoder != nil && f.decoder.sent < f.lastDue() { // The track has changed its codec.
		f.stop()
	}
	if f.size > mostKept && needed == 0 && f.due > longestReplay {
		needed = f.due - 1
	}
	for _, frame := range f.frames[:needed] {
		f.size -= len(frame.data)
	}
	f.frames, f.first, f.due = slices.Delete(f.frames, 0, needed), f.first+int64(needed), f.due-needed
}

// lastDue returns the number of the newest frame whose time has come.
func (f *feed) lastDue() int64 { return f.first + int64(f.due) - 1 }

// send gives the decoder all frames of its codec that it lacks once the first is nearly due, so that their pictures are ready when their times come.
func (f *feed) send(at time.Time) {
	if f.decoder == nil {
		return
	}
	unsent := f.frames[f.decoder.sent+1-f.first:]
	if len(unsent) == 0 || unsent[0].at.Sub(at) > batchLead {
		return
	}
	for i, frame := range unsent {
		if frame.codec != f.decoder.codec {
			return
		}
		followed := i+1 < len(unsent) && unsent[i+1].at.Sub(frame.at) < shortGap
		f.decoder.decode(frame, f.halfRate && followed)
	}
}

// fit starts a decoder, if the feed needs one for a size and can have it. Otherwise it may ask for a keyframe.
func (f *feed) fit(size image.Point, at time.Time) {
	if f.due == 0 || f.decoder != nil && f.decoder.size == size {
		return
	}
	switch replayable := f.frames[0].key && f.first != f.failedAt && (f.decoder == nil || f.due <= longestReplay); {
	case replayable && at.Sub(f.started) >= restartEvery:
		f.stop()
		f.decoder, f.began, f.started = startDecoder(f.ctx, f.Config, f.frames[0].codec, size, f.first), f.first, at
		f.send(at)
	case !replayable && at.Sub(f.asked) >= askEvery && !slices.ContainsFunc(f.frames[f.due:], func(v videoFrame) bool { return v.key }):
		f.asked = at
		select {
		case f.keyless <- f.frames[0].track:
		default: // The capture has ended.
		}
	}
}

// picture returns that of the last frame which is due, or else the newest before. It is valid until the next call.
func (f *feed) picture(size image.Point, at time.Time) *canvas {
	for failures := 0; f.decoder != nil; failures++ {
		shown, err := f.decoder.through(f.lastDue())
		if err == nil {
			if shown != nil {
				f.shown = shown
			}
			break
		}
		f.stop()
		if f.ctx.Err() != nil {
			break
		}
		slog.Warn("replacing a track's decoder", "track", f.frames[0].track, "error", err)
		if failures > 0 { // The frames themselves may be the cause.
			f.failedAt = f.began
			break
		}
		f.started = time.Time{}
		f.fit(size, at)
	}
	f.noteBlindness(at)
	return f.shown
}

// noteBlindness lists the time for which frames come and no picture does.
func (f *feed) noteBlindness(at time.Time) {
	if f.due == 0 || f.decoder != nil && f.lastDue()-max(f.decoder.shown.number, f.began) < mostUnshown {
		f.blindSince = time.Time{}
		return
	}
	if f.blindSince.IsZero() {
		f.blindSince = at
	}
	f.Miss(f.blindSince, at)
}

func (f *feed) stop() {
	if f.decoder != nil {
		f.decoder.stop()
		f.decoder = nil
	}
}
