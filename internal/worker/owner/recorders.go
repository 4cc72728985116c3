package owner

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/room/recording"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// recorders keeps each of the room's recordings with a recorder that is alive.
type recorders struct {
	*ownership
	journal *journal
	meeting *meeting
	people  people
	// signs are by holder. A new owner gives each holder its full time.
	signs map[uint64]*recorderSigns
	// lastTick is on the awake clock.
	lastTick time.Duration
}

type recorderSigns struct {
	signsOfLife
	// reported is on the awake clock, which stands still in an outage, and reportedAt is the same moment on the room's.
	reported, reportedAt time.Duration
	// lacking is since when it has lacked a track, on the room's clock, or 0.
	lacking time.Duration
	// cutOff says that it has media, and has sent no report for so long that another recorder would do better.
	// It goes on until one asks, so a recording outlasts the loss of every gateway as a call does.
	cutOff bool
}

// report takes a recorder's report, and answers once the log bears the answer out.
func (r *recorders) report(report *adminpb.RecorderReport, answer func(*clusterpb.FromWorker)) {
	if all := r.state.Recordings(); report.Id == "" && all.HeldBy(report.Holder) == nil && !slices.ContainsFunc(all, recording.Vacant) {
		if i := slices.IndexFunc(all, r.cutOff); i >= 0 {
			r.propose(r.lose(all[i]))
		}
	}
	if entry := r.state.Recordings().Report(report, r.clock()); entry != nil {
		r.propose(entry)
	}
	if signs := r.signs[report.Holder]; signs != nil {
		signs.reported, signs.heard, signs.cutOff = r.awake, r.awake, false
		signs.reportedAt = r.clock()
	}
	held := r.state.Recordings().HeldBy(report.Holder)
	assignment := &adminpb.Assignment{Recording: cmp.Or(held, r.state.Recordings().Find(report.Id)).GetShown(), Part: held.GetPart(), Version: r.state.Version()}
	sealed := &clusterpb.SealedAssignment{Assignment: assignment}
	if report.Id == "" {
		sealed.SealedUrl = held.GetSealedUrl()
	}
	r.journal.after(func() {
		assignment.Now = timestamppb.New(time.Unix(0, int64(r.clock())))
		answer(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Assignment{Assignment: sealed}})
	})
}

func (r *recorders) propose(entry *logpb.Entry) {
	r.state.AddressRecordingEnd(entry)
	r.meeting.propose(entry)
}

// note takes an entry that has committed.
func (r *recorders) note(entry *logpb.Entry) {
	if shown := entry.GetRecording().GetShown(); shown != nil {
		r.log.Info("recording changed", "recording", shown.Id, "state", shown.State, "recorder", shown.Recorder, "problem", shown.Problem, "by", entry.Event.Actor)
		r.tickWithin(0)
	}
}

// tick must be called only while the store is up.
func (r *recorders) tick(now time.Duration) {
	if len(r.state.Recordings()) == 0 {
		return
	}
	before := r.signs
	r.signs = map[uint64]*recorderSigns{}
	for _, each := range r.state.Recordings() {
		if recording.Over(each.Shown.State) {
			continue
		}
		r.tickWithin(holderTick)
		if each.Holder != 0 {
			r.signs[each.Holder] = cmp.Or(before[each.Holder], &recorderSigns{signsOfLife: signsOfLife{heard: r.awake}, reported: r.awake, reportedAt: lastKnownAlive(each, r.claim)})
		}
		if entry := cmp.Or(r.judge(each, now), recording.Overdue(each, now)); entry != nil {
			r.propose(entry)
		}
	}
	if all := r.state.Recordings(); slices.ContainsFunc(all, recording.Vacant) || slices.ContainsFunc(all, r.cutOff) {
		vacantSeconds.Add(min(r.awake-r.lastTick, holderTick).Seconds())
		r.toStore(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Vacancy{Vacancy: r.name}})
	}
	r.lastTick = r.awake
}

// lastKnownAlive returns when a recording's holder last gave a sign, if this owner has had none. Its predecessor had watched it for as long as it had the store.
func lastKnownAlive(held *logpb.Recording, claim *logpb.Claim) time.Duration {
	watchedUntil := claim.GetTimeUs() - int64(max(claim.GetSilenceUs(), claim.GetOutageUs()))
	return time.Duration(max(held.ChangedUs, watchedUntil)) * time.Microsecond
}

// judge returns the entry that a recorder's conduct calls for, or nil.
func (r *recorders) judge(held *logpb.Recording, now time.Duration) *logpb.Entry {
	signs, member := r.signs[held.Holder], r.state.Identified(recording.Identity(held.Shown.Id, held.Part, 0))
	if signs == nil {
		return nil
	}
	signs.hearMedia(r.people[member.GetParticipant().GetId()], r.awake, now)
	signs.lacking = cmp.Or(signs.lacking, now)
	if member == nil ||
		!r.state.RecorderLacks(held) { //mutant:recorder-lacks
		signs.lacking = 0
	}
	unreported := r.awake - signs.reported
	signs.cutOff = unreported > ResumeWindow || unreported > holderSilence && signs.lacking != 0
	switch {
	case signs.silent(r.awake): //mutant:silent-recorder
		return r.lose(held)
	case recording.Running(held.Shown.State):
		return recording.Lack(held, signs.lacking, now)
	}
	return nil
}

func (r *recorders) cutOff(held *logpb.Recording) bool {
	return r.signs[held.Holder] != nil && r.signs[held.Holder].cutOff
}

func (r *recorders) lose(held *logpb.Recording) *logpb.Entry {
	r.log.Warn("a recorder has fallen silent", "recording", held.Shown.Id, "recorder", held.Shown.Recorder)
	recordersLost.Inc()
	signs := r.signs[held.Holder]
	return recording.Lose(held, max(signs.reportedAt, signs.media))
}
