package room

import (
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A talker takes the picture from somebody who is silent after turnAfter, which is long enough for
// everybody's sound to reach a new owner. To take it from somebody who talks on needs more than a cough.
const turnAfter, interruptAfter = 300 * time.Millisecond, 1500 * time.Millisecond

// Talking says for how long each participant who is talking has been.
type Talking map[uint32]time.Duration

// FollowViews returns the subscriptions that bring some viewers' slots in line with their Views. They are
// logged like any others, so a successor goes on with the same picture.
func (s *State) FollowViews(viewers []uint32, talking Talking) []*logpb.Entry {
	var entries []*logpb.Entry
	videos := slices.DeleteFunc(slices.Clone(s.Tracks()), func(t *signalpb.Track) bool { return t.Codec == signalpb.Codec_CODEC_OPUS })
	// A crowd of viewers mostly has the same choice to make.
	type question struct {
		identity string
		shown    uint32
		codecs   media.CodecSet
		video    bool
	}
	answers, better := map[question]uint32{}, sync.OnceValue(s.Playable)
	for _, id := range viewers {
		m := s.members[id]
		t := m.GetCredentials().GetTransport()
		if t.GetView() == nil || !m.Credentials.Grants.GetSubscribe() {
			continue
		}
		for _, slot := range slices.Compact([]uint32{0, t.VideoSlots}) {
			if slot >= Slots(t) {
				continue
			}
			q := question{t.View.Identity, shownIn(m, slot), media.Played(t), slot < t.VideoSlots}
			track, known := answers[q]
			if !known {
				track = s.choose(m, slot, q.shown, videos, talking, better).GetId()
				answers[q] = track
			}
			if track != q.shown {
				sub := &signalpb.Subscription{Slot: slot, Track: track, Layer: uint32(max(len(s.tracks[track].GetLayers())-1, 0))}
				entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Actor: id, Kind: &signalpb.Event_Subscribed{Subscribed: sub}}})
			}
		}
	}
	return entries
}

func shownIn(m *logpb.Member, slot uint32) uint32 {
	for _, sub := range m.Subscriptions {
		if sub.Slot == slot {
			return sub.Track
		}
	}
	return 0
}

// choose returns the best track for a viewer's slot, or nil. better is as for sentCodec.
func (s *State) choose(m *logpb.Member, slot, shown uint32, candidates []*signalpb.Track, talking Talking, better func() media.CodecSet) *signalpb.Track {
	t := m.Credentials.Transport
	if t.View.Identity != "" {
		candidates = nil
		for _, id := range s.tracksOf[s.byIdentity[t.View.Identity]] {
			candidates = append(candidates, s.tracks[id])
		}
	}
	held, talksOn := talking[s.tracks[shown].GetParticipant()]
	var best *signalpb.Track
	var bestRank []int64
	for _, track := range candidates {
		plays := media.Plays(t, track.Codec) || media.Plays(t, sentCodec(track, better))
		if !plays || !media.Readable(t, track) || !fits(m, slot, track) || track.Viewers != nil {
			continue
		}
		talked := talking[track.Participant]
		interrupts := talked >= interruptAfter && held-talked > turnAfter
		takesTurn := interrupts || !talksOn && talked >= turnAfter
		// Of several screens the newest wins, and so it does of several talkers.
		screen := rank(track.Source == signalpb.Source_SOURCE_SCREEN) * int64(track.Id)
		own := []int64{
			rank(!track.Muted), screen, rank(track.Source == signalpb.Source_SOURCE_MICROPHONE),
			rank(takesTurn), -rank(takesTurn) * int64(talked), rank(track.Id == shown), -int64(track.Id),
		}
		if slices.Compare(own, bestRank) > 0 {
			best, bestRank = track, own
		}
	}
	return best
}

// sentCodec returns the one that a track's publisher is to send. better yields those that everybody can play, which takes a look at each member.
func sentCodec(track *signalpb.Track, better func() media.CodecSet) signalpb.Codec {
	for _, c := range track.BetterCodecs {
		if better()&media.SetOf(c) != 0 {
			return c
		}
	}
	return track.Codec
}

func rank(better bool) int64 {
	if better {
		return 1
	}
	return 0
}

// Publisher returns whose a track is, or 0.
func (s *State) Publisher(track uint32) uint32 { return s.tracks[track].GetParticipant() }
