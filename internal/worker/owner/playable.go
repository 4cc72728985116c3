package owner

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// playable tells publishers which better codecs everybody can play. That follows from the room's state, so a successor says the same.
type playable struct {
	*ownership
	people people
	codecs media.CodecSet
	// publishers has the participant of each track that has better codecs.
	publishers map[uint32]uint32
}

// add takes nil too.
func (all *playable) add(track *signalpb.Track) {
	if len(track.GetBetterCodecs()) == 0 {
		return
	}
	if len(all.publishers) == 0 {
		all.codecs = all.state.Playable()
	}
	all.publishers[track.Id] = track.Participant
	all.people[track.Participant].tell(all.message())
}

// note takes a participant who may just have become able to watch. One who no longer can is found by review.
func (all *playable) note(id uint32) {
	if len(all.publishers) > 0 {
		all.set(all.codecs & room.PlayableBy(all.state.Member(id)))
	}
}

func (all *playable) review() {
	if len(all.publishers) > 0 {
		all.set(all.state.Playable())
	}
}

func (all *playable) set(codecs media.CodecSet) {
	if codecs == all.codecs {
		return
	}
	all.codecs = codecs
	for _, id := range slices.Compact(slices.Sorted(maps.Values(all.publishers))) {
		all.people[id].tell(all.message())
	}
}

// tell is for a new session.
func (all *playable) tell(s *Session) {
	if all.of(s.person) != nil {
		s.send(all.message())
	}
}

// of returns nil for somebody who has no track with better codecs.
func (all *playable) of(p *person) *signalpb.Playable {
	if !slices.ContainsFunc(p.tracks, func(track uint32) bool { return all.publishers[track] != 0 }) {
		return nil
	}
	return all.describe()
}

func (all *playable) describe() *signalpb.Playable {
	return &signalpb.Playable{Codecs: all.codecs.Video()}
}

func (all *playable) message() *clusterpb.FromWorker {
	return all.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Playable{Playable: all.describe()}})
}
