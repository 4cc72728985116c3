// Package recording holds the rules for a room's recordings: what may be asked for, which recorder
// has each, and how its state moves. Like the rest of a room's state, it is a pure function of the log.
package recording

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The states. A recording goes back and forth between Active and Interrupted, and ends only by way of Finishing.
const (
	Starting    = "starting"
	Active      = "active"
	Interrupted = "interrupted"
	Finishing   = "finishing"
	Finished    = "finished"
	Failed      = "failed"
)

// The formats. All but Tracks are one programme.
const (
	MP4    = "mp4"
	HLS    = "hls"
	RTMP   = "rtmp"
	M4A    = "m4a"
	Ogg    = "ogg"
	Tracks = "tracks"
)

// SoundOnly reports whether a format is a programme with no picture.
func SoundOnly(format string) bool { return format == M4A || format == Ogg }

// HasPicture reports whether a format has a height and a layout.
func HasPicture(format string) bool { return format != Tracks && !SoundOnly(format) }

// The layouts of a programme. A recording that has none is drawn as Speaker.
const (
	Speaker = "speaker"
	Grid    = "grid"
	Single  = "single"
)

const (
	// maxListed is how many recordings a room's state holds. The oldest that is over makes way for a new one.
	maxListed = 32
	// readableFor is how long a log outlasts a recording's end, for an app that polls it.
	readableFor = 10 * time.Minute
)

// ShortestHole is the longest lapse that may go unlisted. It is above the second that a worker is silent for while nobody sends anything.
const ShortestHole = 1500 * time.Millisecond

// Running reports whether a state is that of a recording which has not been stopped.
func Running(state string) bool { return state == Starting || state == Active || state == Interrupted }

// Over reports whether a state is final.
func Over(state string) bool { return state == Finished || state == Failed }

// List is a room's recordings, oldest first. Each is replaced and never changed, so that callers may keep it.
type List []*logpb.Recording

// In returns the recording as an entry that has its time leaves it, or nil if the entry changes none.
func In(entry *logpb.Entry) *logpb.Recording {
	r := proto.CloneOf(entry.GetRecording())
	if r == nil {
		return nil
	}
	now := timestamppb.New(time.UnixMicro(entry.TimeUs))
	r.Shown.Started = cmp.Or(r.Shown.Started, now)
	if !Running(r.Shown.State) {
		r.Shown.Stopped = cmp.Or(r.Shown.Stopped, now)
	}
	r.SameState, r.ChangedUs = false, entry.TimeUs
	return r
}

// With returns the list after an entry that changes a recording.
func (l List) With(entry *logpb.Entry) List {
	r, next := In(entry), slices.Clone(l)
	if i := slices.Index(l, l.Find(r.Shown.Id)); i >= 0 {
		next[i] = r
		return next
	}
	if i := slices.IndexFunc(l, isOver); i >= 0 && len(l) >= maxListed {
		next = slices.Delete(next, i, i+1)
	}
	return append(next, r)
}

func isOver(r *logpb.Recording) bool { return Over(r.Shown.State) }

// Vacant reports whether a recording needs a recorder, and has none. One that has no part to finish needs none.
func Vacant(r *logpb.Recording) bool {
	hasPartToFinish := r.Shown.State == Finishing && r.Part > 0
	return r.Holder == 0 && (Running(r.Shown.State) || hasPartToFinish)
}

// Find returns the recording that has an id, or nil.
func (l List) Find(id string) *logpb.Recording {
	return l.first(func(r *logpb.Recording) bool { return r.Shown.Id == id })
}

// HeldBy returns the recording that a holder has, or nil.
func (l List) HeldBy(holder uint64) *logpb.Recording {
	return l.first(func(r *logpb.Recording) bool { return holder != 0 && r.Holder == holder })
}

func (l List) first(match func(*logpb.Recording) bool) *logpb.Recording {
	if i := slices.IndexFunc(l, match); i >= 0 {
		return l[i]
	}
	return nil
}

// Announced returns what the roster says of the recordings.
func (l List) Announced() (announced []*signalpb.Recording) {
	for _, r := range l {
		if Running(r.Shown.State) {
			announced = append(announced, announcement(r).GetRecording())
		}
	}
	return announced
}

// announcement has all that a participant is ever told of a recording.
func announcement(r *logpb.Recording) *signalpb.Event {
	told := &signalpb.Recording{Id: r.Shown.Id, State: r.Shown.State, Format: r.Shown.Format, Layout: r.Shown.Layout, Problem: publicProblem(r.Shown.Problem)}
	return &signalpb.Event{Kind: &signalpb.Event_Recording{Recording: told}}
}

// Shown returns what the admin API says of the recordings.
func (l List) Shown() (shown []*adminpb.Recording) {
	for _, r := range l {
		shown = append(shown, r.Shown)
	}
	return shown
}

// NeededUntil returns when, on the room's clock, the recordings stop depending on the log.
func (l List) NeededUntil() (until time.Duration) {
	for _, r := range l {
		if !isOver(r) {
			return math.MaxInt64
		}
		until = max(until, time.Duration(r.ChangedUs)*time.Microsecond+readableFor)
	}
	return until
}

// change returns the entry that edits a recording, or nil if the edit leaves it as it is.
func change(old *logpb.Recording, edit func(*logpb.Recording)) *logpb.Entry {
	r := proto.CloneOf(old)
	edit(r)
	if !Running(r.Shown.State) {
		r.SealedUrl = nil
	}
	if isOver(r) || r.Holder == 0 {
		r.Holder, r.Shown.Recorder = 0, ""
	}
	if proto.Equal(r, old) {
		return nil
	}
	r.SameState, r.ChangedUs = r.Shown.State == old.Shown.State, 0
	return entryOf(r)
}

func entryOf(r *logpb.Recording) *logpb.Entry {
	return &logpb.Entry{Event: announcement(r), Detail: &logpb.Entry_Recording{Recording: r}}
}

// MaxConnections is how many participants one recorder may join as, since each has only so many slots.
const MaxConnections = 16

// identityPrefix begins the identity of every recorder, and of nobody else.
const identityPrefix = "lantern.recorder:"

// Identity returns the one under which the recorder of a part makes one of its connections.
func Identity(id string, part uint32, connection int) string {
	return fmt.Sprint(partPrefix(id, part), connection)
}

func partPrefix(id string, part uint32) string {
	return fmt.Sprintf("%s%s:%d:", identityPrefix, id, part)
}

// IsRecorder reports whether an identity is of the kind that Identity returns.
func IsRecorder(identity string) bool { return strings.HasPrefix(identity, identityPrefix) }

// Stray reports whether an identity is a recorder's, and not that of the present part of a recording that is running.
func (l List) Stray(identity string) bool {
	return IsRecorder(identity) && !slices.ContainsFunc(l, func(r *logpb.Recording) bool {
		return Running(r.Shown.State) && r.Holder != 0 && strings.HasPrefix(identity, partPrefix(r.Shown.Id, r.Part))
	})
}
