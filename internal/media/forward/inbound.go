package forward

import (
	"bytes"
	"time"

	"github.com/lanternwork/lantern/internal/media/feedback"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/parity"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// A stream is logged again well before its sequence number could wrap twice,
	// when it falls silent, and when its timestamps stray from what the log predicts.
	inboundStep    = 1 << 14
	inboundSilence = time.Second
	// Muted audio that has sent nothing for this long is logged as paused.
	pauseAfter = 100 * time.Millisecond
)

// inbound is one SSRC that a member sends.
type inbound struct {
	ssrc     uint32
	mid, rid string
	rtx      bool
	// layer is nil while no track has the MID.
	layer     *layer
	indexes   index.Source
	reception feedback.Reception

	// The newest packet, and the one that the log was last told of, as if that had come with the least delay.
	newest, logged sighting
	// quickest is the frame with the least delay since the last checkpoint, and
	// punctual when that last agreed with the log.
	quickest sighting
	punctual time.Duration
	replayGuard
	stoppage
	tally tally
	// labelled says that the log was told of mid and rid, and committed that it has them.
	labelled, committed bool
	// paused is what the log was told of the stream since its track was last muted.
	paused bool
	// parameterSets is what the log was told of those of H.264.
	parameterSets  []byte
	opening        opening
	retransmission retransmission
	// decoder is nil until a packet has come in RED.
	decoder *parity.Decoder
}

type sighting struct {
	index     uint64
	timestamp uint32
	at        time.Duration
}

func resumeInbound(from *logpb.Inbound, now time.Duration) *inbound {
	if from.Index == 0 && from.TimeUs == 0 { // Its labels have outlasted earlier keys.
		return &inbound{ssrc: from.Ssrc, mid: from.Mid, rid: from.Rid, rtx: from.Rtx}
	}
	logged := sighting{from.Index, from.Timestamp, time.Duration(from.TimeUs) * time.Microsecond}
	doubt, silentAt := time.Duration(from.DoubtUs)*time.Microsecond, time.Duration(from.StoppedUs)*time.Microsecond
	offset := time.Duration(from.ClockOffsetUs) * time.Microsecond
	return &inbound{
		ssrc: from.Ssrc, mid: from.Mid, rid: from.Rid, rtx: from.Rtx, parameterSets: from.ParameterSets,
		indexes: index.ResumeSource(from.Index, now-logged.at),
		newest:  logged, logged: logged, labelled: true, committed: true, paused: from.Paused, punctual: now, replayGuard: replayGuard{unproven: true},
		opening:  opening{from.OpenTrack, time.Duration(from.OpenUs) * time.Microsecond, uint16(from.Duration)},
		stoppage: stoppage{stopped: from.Stopped, silentAt: silentAt, doubt: doubt},
		tally:    tally{first: from.FirstIndex, earlier: uint32(from.Index + 1 - from.FirstIndex), offset: offset, logged: offset},
	}
}

// sight notes an authentic packet. Padding has no timestamp of its own.
func (in *inbound) sight(index uint64, timestamp uint32, media bool, now time.Duration) {
	if index < in.newest.index {
		return
	}
	in.newest.index, in.newest.at = index, now
	if media && (timestamp != in.newest.timestamp || in.quickest.at == 0) {
		in.newest.timestamp = timestamp
		if in.layer != nil && !in.rtx {
			in.noteDelay(timestamp, now)
		}
	}
}

// progress returns what the log should now be told of the stream, or nil.
func (in *inbound) progress(now time.Duration) *logpb.Inbound {
	changed := in.review(now)
	if in.staysSilent(now) {
		in.silentAt, changed = now, true
		in.layer.track.publisher.stir(now) // A quiet member would miss checkpoints.
	}
	if !changed {
		return nil
	}
	in.tally.logged, in.tally.raised = in.tally.offset, false
	return &logpb.Inbound{
		Ssrc: in.ssrc, Mid: in.mid, Rid: in.rid, Rtx: in.rtx, ParameterSets: in.parameterSets,
		Index: in.logged.index, Timestamp: in.logged.timestamp, TimeUs: in.logged.at.Microseconds(), Paused: in.paused && !in.unproven,
		OpenTrack: in.opening.track, OpenUs: in.opening.since.Microseconds(), Duration: uint32(in.opening.duration),
		Stopped: in.stopped, StoppedUs: in.silentAt.Microseconds(), DoubtUs: in.doubt.Microseconds(),
		FirstIndex: in.tally.first, ClockOffsetUs: in.tally.offset.Microseconds(),
	}
}

// review brings the log's view of the stream up to date if it has to, and reports whether it did.
func (in *inbound) review(now time.Duration) bool {
	correction := in.correction(now)
	if known := in.indexes.Locked() || in.trusted; in.mid == "" || !known {
		return false
	}
	timed, silence := !in.rtx && in.layer != nil, now-in.newest.at
	paused, stopped := in.mutedAudio() && silence > pauseAfter, timed && silence > inboundSilence
	// After a drain only the window knows the last index.
	in.newest.index = in.indexes.Highest()
	sets, opening := in.parameterSetsToLog(), in.openingNow(now)
	advanced := in.newest.index != in.logged.index
	justStopped, resting := stopped && !in.stopped, paused || stopped
	restChanged := paused != in.paused || justStopped || resting && advanced
	strayed := in.woke || correction != 0 || in.newest.index >= in.logged.index+inboundStep || in.outrunsRetransmission()
	described := in.labelled && bytes.Equal(sets, in.parameterSets) && opening == in.opening && !in.tally.stale()
	if described && !restChanged && !strayed {
		return false
	}
	logged := in.newest
	if timed && (in.labelled || correction != 0) {
		logged.at += correction - in.lateBy(logged.timestamp, logged.at)
	}
	in.logged, in.labelled, in.paused, in.parameterSets, in.opening = logged, true, paused, sets, opening
	in.stoppage = stoppage{stopped: stopped}
	return true
}

// urgent reports that the stream is being forwarded, and that the log would let a successor take replays of it.
func (in *inbound) urgent() bool {
	unlogged := in.woke || !in.labelled
	forwarded := in.layer != nil && !in.rtx
	return unlogged && forwarded && in.indexes.Locked()
}

func (in *inbound) mutedAudio() bool {
	return in.layer != nil && in.layer.track.audio() && in.layer.track.muted
}
