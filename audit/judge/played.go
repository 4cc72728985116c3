package judge

import "github.com/lanternwork/lantern/audit/record"

// heardFrame is an audio frame, whichever slot played it.
type heardFrame struct {
	track uint32
	stamp record.Stamp
}

// playheads are how far each source, and each SSRC, has been played in each epoch.
type playheads struct {
	heard      map[heardFrame]bool
	captures   map[source]runs
	timestamps map[uint32]*counter
}

// play takes a frame that the application was handed. Sound is never handed over twice.
func (r *receiver) play(at moment, from source, said record.Delivery, stamp record.Stamp) {
	if frame := (heardFrame{said.Track, stamp}); r.heard[frame] {
		r.fail(Media, at, "%v heard %+v twice", r.s, stamp)
	} else if !stamp.Video {
		r.heard[frame] = true
	}
	if r.captures[from] == nil {
		r.captures[from] = runs{}
	}
	if r.timestamps[said.SSRC] == nil {
		r.timestamps[said.SSRC] = &counter{}
	}
	r.captures[from].add(at, said.Epoch, int64(stamp.Captured))
	r.timestamps[said.SSRC].add(at, said.Epoch, said.Timestamp, 32)
}

// checkPlayed holds what is played after a crash to being captured, and stamped, later than all that was played before.
// A drain may fall within a repair or a change of layer, and checkStreams judges its timestamps.
func (r *receiver) checkPlayed() {
	seamless := r.seamlessEpochs()
	forward := func(check Check, what string, numbers runs) {
		numbers.handoffs(func(at moment, from, to uint64, step int64) {
			if step < 1 && !seamless[to] {
				r.fail(check, at, "%v: the %s of what was played stepped by %d from epoch %d to %d", r.s, what, step, from, to)
			}
		})
	}
	for _, captures := range r.captures {
		forward(Media, "time of capture", captures)
	}
	for _, timestamps := range r.timestamps {
		forward(Clocks, "timestamp", timestamps.runs)
	}
}
