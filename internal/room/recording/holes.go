package recording

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// This file has the holes that the room's owner lists. Most of a file's are found from its parts, but a stream stores none.

// mostHoles is how many the owner lists. After that the last one grows.
const mostHoles = 32

// Lack returns the entry that lists a time in which a recording's recorder has not asked for every track, or nil if that is listed.
// Since is when that began on the room's clock, or 0 if it is over.
func Lack(r *logpb.Recording, since, now time.Duration) *logpb.Entry {
	streamIsOut := r.Shown.Format == RTMP && r.Shown.State == Interrupted
	switch open := hasOpenHole(r.Shown); {
	case open && since == 0 && !streamIsOut:
		return change(r, func(r *logpb.Recording) { closeHole(r.Shown, timestampOf(now)) })
	case open, since == 0, now-since <= ShortestHole:
		return nil
	}
	return change(r, func(r *logpb.Recording) { openHole(r.Shown, timestampOf(since)) })
}

// listLapse has a stream's holes follow the news that it went out, or came back, at some time.
func listLapse(shown *adminpb.Recording, before string, at *timestamppb.Timestamp) {
	outBeforeItsStop := shown.State == Finishing && shown.Stopped.AsTime().Sub(at.AsTime()) > ShortestHole
	switch {
	case shown.Format != RTMP:
	case before == Active && shown.State == Interrupted, outBeforeItsStop:
		openHole(shown, at)
	case before == Interrupted && shown.State == Active:
		closeHole(shown, at)
	}
}

// WithHole returns holes that also cover one that has ended. It changes none of its arguments.
func WithHole(holes []*adminpb.Span, added *adminpb.Span) (merged []*adminpb.Span) {
	all := append(slices.Clone(holes), added)
	slices.SortStableFunc(all, func(a, b *adminpb.Span) int { return a.From.AsTime().Compare(b.From.AsTime()) })
	for _, hole := range all {
		n := len(merged)
		switch {
		case n > 0 && merged[n-1].To == nil:
		case n == 0, n < mostHoles && hole.From.AsTime().After(merged[n-1].To.AsTime()):
			merged = append(merged, hole)
		case hole.To == nil || hole.To.AsTime().After(merged[n-1].To.AsTime()):
			merged[n-1] = &adminpb.Span{From: merged[n-1].From, To: hole.To}
		}
	}
	return merged
}

// listPastLapses lists those that a stream's recorder could not report while they lasted.
func listPastLapses(shown *adminpb.Recording, lapses []*adminpb.Span) {
	for _, lapse := range lapses[:min(len(lapses), mostHoles)] {
		if shown.Format == RTMP && lapse.To.AsTime().After(lapse.From.AsTime()) {
			shown.Holes = WithHole(shown.Holes, proto.CloneOf(lapse))
		}
	}
}

// listLateStart lists the time for which a stream has waited for the recorder that takes it now.
func listLateStart(shown *adminpb.Recording, now time.Duration) {
	taken := timestampOf(now)
	if shown.Format == RTMP && shown.State == Starting && taken.AsTime().Sub(shown.Started.AsTime()) > ShortestHole {
		shown.Holes = []*adminpb.Span{{From: shown.Started, To: taken}}
	}
}

func hasOpenHole(shown *adminpb.Recording) bool {
	return len(shown.Holes) > 0 && shown.Holes[len(shown.Holes)-1].To == nil
}

func openHole(shown *adminpb.Recording, from *timestamppb.Timestamp) {
	n := len(shown.Holes)
	if hasOpenHole(shown) || n == mostHoles || n > 0 && !from.AsTime().After(shown.Holes[n-1].To.AsTime()) {
		shown.Holes[n-1].To = nil
	} else {
		shown.Holes = append(shown.Holes, &adminpb.Span{From: from})
	}
}

func closeHole(shown *adminpb.Recording, to *timestamppb.Timestamp) {
	if hasOpenHole(shown) {
		shown.Holes[len(shown.Holes)-1].To = to
	}
}

func timestampOf(clock time.Duration) *timestamppb.Timestamp {
	return timestamppb.New(time.Unix(0, int64(clock)))
}
