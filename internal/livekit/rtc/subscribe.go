package rtc

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// refusalRest is the least time before a slot whose change was refused asks again.
const refusalRest = 50 * time.Millisecond

// slot is one of a transport's streams toward the client. It is tied to a section for as long as it has one track.
type slot struct {
	kind sdp.Kind
	// The last description has the track in the section mid, on ssrc, as all have since the placement of that number.
	track, ssrc uint32
	mid         string
	since       int
	// renewing is the Route under which the slot last asked for a fresh SSRC.
	renewing *signalpb.Route
	// playing and layer are what the room has. asking says that a change of them is on its way.
	playing, layer uint32
	asking         bool
}

// subscriptions gives the tracks that a client should receive their slots and sections.
//
// Clients notice a new track only in a section that was idle, so a slot and a section rest for one description between
// tracks. The room is asked for a track only once the client has applied the description, since
// Firefox gives a packet with an SSRC that it does not know to another section, and may then never play it.
// No SSRC is announced twice: Chromium would not show the second track, and Firefox would show it in the first one's section.
type subscriptions struct {
	wishes
	// receiver is the session whose transport has the slots.
	receiver *delegate.Delegate
	// slots are the transport's, and then any that have been added. growing says that more have been asked for.
	slots   []slot
	growing bool
	wanted  []*signalpb.Track
	// placements counts the descriptions, and the client has applied the first known of them.
	placements, known int
	// idle has the kinds of the last description's sections that could receive, and do not, by MID. Some of those are reserved.
	idle      map[string]sdp.Kind
	reserved  []*livekitpb.Placement
	confirmed *signalpb.Route
	// unlist has the client take a track for unpublished, and then for published anew.
	unlist func(*signalpb.Track)
	// revision rises with each change of the above. Most steps bring none, and catchUp has then nothing to do since it saw caughtUp.
	revision, caughtUp int
}

// usualSlots are those that a transport begins with.
var usualSlots = slices.Concat(slices.Repeat([]slot{{kind: sdp.Video}}, room.MaxVideoSlots), slices.Repeat([]slot{{kind: sdp.Audio}}, room.MaxAudioSlots))

func newSubscriptions(s *participantSession, receiver *delegate.Delegate) *subscriptions {
	ss := &subscriptions{receiver: receiver, wishes: wishes{
		participantSession: s, byTrack: map[uint32]wish{}, talked: map[uint32]int{}, barred: map[uint32]bool{}, orders: map[uint32]bool{}, changed: true,
	}}
	ss.slots = slices.Clone(usualSlots)
	ss.takeAddedSlots()
	return ss
}

// takeAddedSlots follows the Route. Only video slots are added.
func (ss *subscriptions) takeAddedSlots() {
	for len(ss.slots) < len(ss.receiver.Route().GetSsrcs())-speaker.TalkerSlots {
		ss.slots = append(ss.slots, slot{kind: sdp.Video})
	}
}

func (ss *subscriptions) decide() {
	if !ss.changed {
		return
	}
	ss.revision++
	ss.tellBarred()
	ss.releaseSections()
	ss.takeAddedSlots()
	videos := ss.best(sdp.Video, room.MaxTiles)
	if have := len(ss.slots) - room.MaxAudioSlots; len(videos) > have {
		ss.grow()
		videos = ss.best(sdp.Video, have)
	}
	ss.wanted, ss.changed = slices.Concat(ss.best(sdp.Audio, room.MaxAudioSlots), videos), false
}

// grow asks for all the video slots that there may be. Few clients need them, and each costs an owner some memory.
func (ss *subscriptions) grow() {
	if ss.growing {
		return
	}
	ss.growing = true
	change := &signalpb.Change{Kind: &signalpb.Change_GrowSlots{GrowSlots: &signalpb.GrowSlots{VideoSlots: room.MaxTiles}}}
	ss.receiver.Request(change, func(_ *signalpb.Event, why *signalpb.Error) {
		if why != nil {
			ss.after(max(retryAfter(why), tick), func() { ss.growing, ss.changed = false, true })
		}
	})
}

// want returns a track if it is wanted.
func (ss *subscriptions) want(id uint32) *signalpb.Track {
	if i := slices.IndexFunc(ss.wanted, func(t *signalpb.Track) bool { return t.Id == id }); i >= 0 {
		return ss.wanted[i]
	}
	return nil
}

func (ss *subscriptions) unplaced() []*signalpb.Track {
	return slices.DeleteFunc(slices.Clone(ss.wanted), func(t *signalpb.Track) bool {
		return slices.ContainsFunc(ss.slots, func(s slot) bool { return s.track == t.Id })
	})
}

// vacant returns the slots of a kind in which the client expects nothing, and the room plays nothing. The client has heard of the spent ones' SSRCs.
func (ss *subscriptions) vacant(kind sdp.Kind) (free, spent []int) {
	for i, s := range ss.slots {
		switch {
		case s.kind != kind || s.track != 0 || s.playing != 0 || s.asking:
		case ss.ssrc(i) > s.ssrc:
			free = append(free, i)
		default:
			spent = append(spent, i)
		}
	}
	return free, spent
}

func (ss *subscriptions) free(kind sdp.Kind) []int {
	free, _ := ss.vacant(kind)
	return free
}

// renew asks for as many fresh SSRCs as the tracks that wait for a slot need.
func (ss *subscriptions) renew() {
	waiting, route := countKinds(ss.unplaced()), ss.receiver.Route()
	confirmed := !route.GetConfirm() || route == ss.confirmed
	var ssrcs []uint32
	for _, kind := range mediaKinds {
		free, spent := ss.vacant(kind)
		for _, i := range spent[:min(max(waiting[kind]-len(free), 0), len(spent))] {
			// A slot whose SSRC is only reserved would be given that one again.
			if s := &ss.slots[i]; s.renewing != route && confirmed {
				s.renewing, ssrcs = route, append(ssrcs, ss.ssrc(i))
			}
		}
	}
	if slices.ContainsFunc(route.GetSsrcs(), index.Scarce) && ssrcs != nil {
		ss.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the client has used up its SSRCs"))
	} else if ssrcs != nil {
		ss.confirm(&signalpb.Confirm{Spent: ssrcs})
	}
}

// forgetSSRCs is for new keys, whose SSRCs may be lower than the last.
func (ss *subscriptions) forgetSSRCs() {
	for i := range ss.slots {
		ss.slots[i].ssrc = 0
	}
}

func (ss *subscriptions) confirm(m *signalpb.Confirm) {
	ss.receiver.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Confirm{Confirm: m}})
}

func countKinds(tracks []*signalpb.Track) map[sdp.Kind]int {
	counts := map[sdp.Kind]int{}
	for _, t := range tracks {
		counts[kindOf(t)]++
	}
	return counts
}

func (ss *subscriptions) ssrc(slot int) uint32 {
	if ssrcs := ss.receiver.Route().GetSsrcs(); speaker.TalkerSlots+slot < len(ssrcs) {
		return ssrcs[speaker.TalkerSlots+slot]
	}
	return 0 // A Route may lag behind the log.
}

// outdated reports whether another description would differ from the last, and how many more sections it would need.
func (ss *subscriptions) outdated() (lacking map[sdp.Kind]int, outdated bool) {
	ss.decide()
	for i, s := range ss.slots {
		outdated = outdated || s.track != 0 && (ss.want(s.track) == nil || s.ssrc != ss.ssrc(i))
	}
	lacking = map[sdp.Kind]int{}
	for _, kind := range mediaKinds {
		tracks := slices.DeleteFunc(ss.unplaced(), func(t *signalpb.Track) bool { return kindOf(t) != kind })
		tracks = tracks[:min(len(tracks), len(ss.free(kind)))]
		outdated, lacking[kind] = outdated || len(tracks) > 0, ss.sectionsLacking(kind, tracks)
	}
	return lacking, outdated
}

// place puts tracks into an offer's sections, and returns their sids by MID.
func (ss *subscriptions) place(offer *sdp.Offer) (sids map[string]string) {
	ss.decide()
	ss.placements++
	ss.revision++
	open := slices.DeleteFunc(slices.Clone(offer.Sections), func(s *sdp.Section) bool { return !s.Receives })
	ss.keepReservationsIn(open)
	for _, t := range ss.unplaced() {
		if free := ss.free(kindOf(t)); free != nil {
			if mid := ss.takeSection(t, open); mid != "" {
				ss.slots[free[0]] = slot{kind: kindOf(t), track: t.Id, mid: mid}
			}
		}
	}
	sids, ss.idle = map[string]string{}, map[string]sdp.Kind{}
	for i := range ss.slots {
		s := &ss.slots[i]
		t, at := ss.want(s.track), slices.IndexFunc(open, func(section *sdp.Section) bool { return section.MID == s.mid })
		if t != nil && at >= 0 && open[at].Play(sdp.Codecs()) != nil {
			ss.giveUp(t)
			t = nil
		}
		if t == nil || at < 0 {
			ss.reserve(s)
			s.track, s.mid = 0, ""
			continue
		}
		if s.ssrc != ss.ssrc(i) {
			s.ssrc, s.since = ss.ssrc(i), ss.placements
		}
		sid := ss.meeting.TrackSID(t)
		open[at].SSRC, open[at].Stream, open[at].Track, sids[s.mid] = s.ssrc, ss.meeting.ParticipantSID(t.Participant)+"|"+sid, sid, sid
	}
	for _, section := range open {
		if sids[section.MID] == "" {
			ss.idle[section.MID] = section.Kind
		}
	}
	return sids
}

// told says that the client has applied the description of a placement.
func (ss *subscriptions) told(placement int) {
	if placement > ss.known {
		ss.known = placement
		ss.revision++
	}
}

// untold reports whether any slot waits for that.
func (ss *subscriptions) untold() bool {
	return slices.ContainsFunc(ss.slots, func(s slot) bool { return s.track != 0 && s.since > ss.known })
}

// catchUp asks the room for what each slot should play, and lets it move slots to SSRCs that the client now knows.
func (ss *subscriptions) catchUp() {
	ss.decide()
	if ss.caughtUp == ss.revision {
		return
	}
	ss.caughtUp = ss.revision
	ready := true
	for i := range ss.slots {
		s := &ss.slots[i]
		if s.track == 0 && s.playing == 0 {
			continue
		}
		var track, layer uint32
		ready = ready && (s.track == 0 || s.ssrc == ss.ssrc(i) && s.since <= ss.known)
		if s.playing != 0 && ss.roster.Track(s.playing) == nil {
			s.playing, s.layer = 0, 0 // The room has cleared the slot by itself.
			ss.revision++
		}
		if t := ss.want(s.track); t != nil && (s.since <= ss.known || s.playing == t.Id) && !ss.byTrack[t.Id].settings.GetDisabled() {
			track, layer = t.Id, ss.layer(t)
		}
		if !s.asking && (track != s.playing || layer != s.layer) {
			ss.ask(&signalpb.Subscription{Slot: uint32(i), Track: track, Layer: layer})
		}
	}
	if route := ss.receiver.Route(); ready && route.GetConfirm() && route != ss.confirmed {
		ss.confirmed = route
		ss.confirm(&signalpb.Confirm{Ssrcs: route.GetSsrcs()})
	}
	ss.renew()
}

// note takes what the room has done with a slot, whichever gateway has asked for that.
func (ss *subscriptions) note(sub *signalpb.Subscription) {
	if sub != nil && int(sub.Slot) < len(ss.slots) {
		ss.slots[sub.Slot].playing, ss.slots[sub.Slot].layer = sub.Track, sub.Layer
		ss.revision++
	}
}

func (ss *subscriptions) ask(next *signalpb.Subscription) {
	ss.slots[next.Slot].asking = true
	answered := func() {
		ss.slots[next.Slot].asking = false
		ss.revision++
	}
	ss.receiver.Request(&signalpb.Change{Kind: &signalpb.Change_Subscribe{Subscribe: next}}, func(_ *signalpb.Event, why *signalpb.Error) {
		if why == nil {
			answered()
			return
		}
		if t := ss.roster.Track(next.Track); t != nil && why.GetCode() == signalpb.Error_CODE_INVALID {
			ss.giveUp(t)
		}
		// Any other reason passes, or is about to show in the roster.
		ss.after(max(retryAfter(why), refusalRest), answered)
	})
}
