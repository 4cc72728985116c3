package rtc

import (
	"slices"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Most SDKs do not notice that the server has ended a subscription, and would play the section's next track as the last one's
// too. So such a section is reserved for its track, until that is unpublished or the app unsubscribes. Only its slot is shared.

// maxReserved is for each kind, and bounds the size of descriptions and tokens. Beyond it the client is told that the oldest track has been published anew.
const maxReserved = 32

// reserve follows the last description in which a slot has had its track.
func (ss *subscriptions) reserve(s *slot) {
	if s.track == 0 || ss.hello.noticesIdleSections() || !ss.stillHeld(s.track) {
		return
	}
	ss.reserved = append(ss.reserved, &livekitpb.Placement{Track: s.track, Mid: s.mid})
	alike := slices.DeleteFunc(slices.Clone(ss.reserved), func(r *livekitpb.Placement) bool { return kindOf(ss.roster.Track(r.Track)) != s.kind })
	if len(alike) > maxReserved {
		ss.unlist(ss.roster.Track(alike[0].Track))
		ss.reserved = slices.DeleteFunc(ss.reserved, func(r *livekitpb.Placement) bool { return r == alike[0] })
	}
}

// stillHeld reports that nothing has made the client let go of a track that it was given.
func (ss *subscriptions) stillHeld(track uint32) bool {
	dropped := ss.byTrack[track].dropped && !ss.orders[track]
	return ss.roster.Track(track) != nil && !dropped
}

func (ss *subscriptions) releaseSections() {
	ss.reserved = slices.DeleteFunc(ss.reserved, func(r *livekitpb.Placement) bool { return !ss.stillHeld(r.Track) })
}

// keepReservationsIn forgets those of sections that the client has stopped.
func (ss *subscriptions) keepReservationsIn(open []*sdp.Section) {
	ss.reserved = slices.DeleteFunc(ss.reserved, func(r *livekitpb.Placement) bool {
		return !slices.ContainsFunc(open, func(section *sdp.Section) bool { return section.MID == r.Mid })
	})
}

func (ss *subscriptions) reservationOf(t *signalpb.Track) int {
	return slices.IndexFunc(ss.reserved, func(r *livekitpb.Placement) bool { return r.Track == t.Id })
}

func (ss *subscriptions) isReserved(mid string) bool {
	return slices.ContainsFunc(ss.reserved, func(r *livekitpb.Placement) bool { return r.Mid == mid })
}

// takeSection returns the MID of a track's own section, or else of one that has rested, or nothing.
func (ss *subscriptions) takeSection(t *signalpb.Track, open []*sdp.Section) (mid string) {
	if i := ss.reservationOf(t); i >= 0 {
		mid = ss.reserved[i].Mid
		ss.reserved = slices.Delete(ss.reserved, i, i+1)
		return mid
	}
	for _, section := range open {
		inUse := slices.ContainsFunc(ss.slots, func(s slot) bool { return s.mid == section.MID })
		if section.Kind == kindOf(t) && !inUse && !ss.isReserved(section.MID) {
			return section.MID
		}
	}
	return ""
}

// sectionsLacking returns how many more sections some tracks of a kind need than the last description has.
func (ss *subscriptions) sectionsLacking(kind sdp.Kind, tracks []*signalpb.Track) (lacking int) {
	for _, t := range tracks {
		if ss.reservationOf(t) < 0 {
			lacking++
		}
	}
	for mid, idle := range ss.idle {
		if idle == kind && !ss.isReserved(mid) {
			lacking--
		}
	}
	return max(lacking, 0)
}
