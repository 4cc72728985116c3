package recorder

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/recorder/ffmpeg"
	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// After a failure, at least shortestTry lies between one part's start and the next's.
	shortestTry = 3 * time.Second
	// No try to finish begins after finishTimeout. The recording is then given up, in case another recorder can do better.
	finishTimeout = time.Minute
	// largestResult is how much JSON of files and holes goes into the room's log, and so into one webhook.
	largestResult = 40 << 10
)

// job is a recorder's work on one recording.
type job struct {
	Config
	*hold
	libraries ffmpeg.Libraries
	room      string
	holder    uint64
	// assigned is the answer with which the recorder got the recording.
	assigned *adminpb.Assignment
	place    parts.Place
}

// take makes one part of a room's recording, if it gets one, and then finishes the recording or gives it up. It frees the caller's place in taken.
func (r *recorder) take(running, wanted context.Context, room string) {
	places, gauge := r.taken, recordingsGauge
	defer func() { <-places }()
	j := &job{Config: r.Config, libraries: r.libraries, room: room, holder: rand.Uint64() | 1}
	j.hold = newHold(running, r.gateways, &adminpb.RecorderReport{Room: room, Holder: j.holder, Recorder: r.Name})
	defer j.close()
	// If an answer is lost, the owner soon finds its holder silent.
	j.assigned, _ = j.send()
	if j.assigned.GetPart() == 0 {
		return
	}
	if j.assigned.Recording.Track != 0 && r.moveAside() {
		places, gauge = r.singles, singlesGauge
	}
	if wanted.Err() == nil {
		r.tryRoom(running, wanted, room) // A vacancy names a room once, however many of its recordings wait.
	}
	id := j.assigned.Recording.Id
	j.place, j.log = parts.PlaceOf(r.Storage, room, id), j.log.With("recording", id, "part", j.assigned.Part)
	j.place.Spool = r.spool
	j.edit(func(report *adminpb.RecorderReport) {
		report.Id = id
		if !j.isStream() {
			report.Location = j.place.String()
		}
	})
	j.log.Info("took a recording", "format", j.assigned.Recording.Format, "state", j.assigned.Recording.State)
	gauge.Inc()
	defer gauge.Dec()
	go j.keep()
	j.run(wanted)
	r.emptySpool(wanted) // Another recorder may have finished the recording while only this one could not store.
}

func (j *job) isStream() bool { return j.assigned.Recording.Format == recording.RTMP }

func (j *job) run(wanted context.Context) {
	defer context.AfterFunc(wanted, j.quit)()
	var failure error
	began := time.Now()
	if j.running.Err() == nil {
		if !j.isStream() {
			go j.stopIfClosed()
		}
		failure = j.record()
	}
	ended := j.clock.now()
	// Only the owner can say whether the capture ended because the recording did.
	switch answer := j.confirm(); {
	case j.forgotten.Load() && !j.isStream():
		j.finishForgotten(wanted, ended)
		return
	case wanted.Err() != nil:
	case answer.GetPart() == 0:
		j.log.Warn("the recording is no longer this recorder's")
		return
	case answer.Recording.State == recording.Finishing:
		if j.finish(wanted, answer.Recording) {
			return
		}
	case failure != nil:
		j.tell(false, failure.Error())
		sleep(j.running, shortestTry-time.Since(began))
	}
	j.release()
	j.confirm()
	j.log.Info("gave a recording up")
}

// stopIfClosed stops a recording whose files have been made already, as when a restored store has lost its stop.
func (j *job) stopIfClosed() {
	for {
		closed, err := parts.IsClosed(j.running, j.place)
		if closed {
			j.log.Warn("stopping a recording that the storage has as finished")
			err = j.gateways.stop(j.running, j.room, j.assigned.Recording.Id)
			actor.Signal(j.changed)
		}
		if err == nil || !sleep(j.running, shortestTry) {
			return
		}
	}
}

// quit ends the capture of a recorder that is stopping. The next one need not wait until this part
// is stored, but a stream's server may refuse a second connection while it has the first.
func (j *job) quit() {
	j.endRunning()
	if !j.isStream() {
		j.release()
	}
}

// finish tries to make the files, and reports whether it got as far as telling the owner.
func (j *job) finish(wanted context.Context, stopped *adminpb.Recording) bool {
	ctx, cancel := context.WithCancel(j.held)
	defer cancel()
	defer context.AfterFunc(wanted, cancel)()
	result, began := new(adminpb.Recording), time.Now()
	if !j.isStream() {
		result = j.insistOnFiles(ctx, stopped)
		if result == nil {
			return false
		}
	}
	j.edit(func(report *adminpb.RecorderReport) { report.Result = summary(result) })
	j.confirm()
	j.log.Info("finished a recording", "files", len(result.Files), "holes", len(result.Holes), "problem", result.Problem, "took", time.Since(began))
	return true
}

// finishForgotten makes the files of a recording that the store has lost. No other recorder will be asked to.
func (j *job) finishForgotten(wanted context.Context, ended time.Time) {
	stopped := proto.CloneOf(j.described.Load())
	stopped.Stopped = timestamppb.New(ended)
	result := j.insistOnFiles(wanted, stopped)
	j.log.Warn("the room no longer knows of a recording, so no webhook tells of its end", "location", j.place.String(), "files", len(result.GetFiles()))
}

// insistOnFiles returns nil if every try has failed.
func (j *job) insistOnFiles(ctx context.Context, stopped *adminpb.Recording) *adminpb.Recording {
	var told sync.Once
	tell := func(err error) {
		told.Do(func() { j.tell(false, recording.ProblemUnfinished+": "+err.Error()) })
	}
	ctx = storage.Insist(ctx, tell)
	for tries, began := 0, time.Now(); ; tries++ {
		result, err := j.makeFiles(ctx, stopped)
		if err == nil {
			return result
		}
		if ctx.Err() == nil {
			tell(err)
		}
		if time.Since(began) > finishTimeout || !sleep(ctx, time.Duration(tries+1)*time.Second) {
			return nil
		}
	}
}

func (j *job) makeFiles(ctx context.Context, stopped *adminpb.Recording) (*adminpb.Recording, error) {
	if j.assigned.Part > 1 || j.forgotten.Load() { // Another holder may only have been out of touch.
		if err := parts.AwaitBacklogs(ctx, j.place); err != nil {
			return nil, err
		}
	}
	return parts.Finish(ctx, j.place, stopped, j.FFmpeg)
}

// summary returns as much of a result as the room's log takes, the holes first.
func summary(result *adminpb.Recording) *adminpb.Recording {
	short, size := &adminpb.Recording{Problem: result.Problem}, 0
	for _, hole := range result.Holes {
		size += len(protojson.Format(hole))
		if size < largestResult/2 {
			short.Holes = append(short.Holes, hole)
		}
	}
	size = min(size, largestResult/2)
	for _, file := range result.Files {
		size += len(protojson.Format(file))
		if size < largestResult {
			short.Files = append(short.Files, file)
		}
	}
	short.Truncated = len(short.Holes) < len(result.Holes) || len(short.Files) < len(result.Files)
	return short
}
