package rtc

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxTokenChoices is how many tracks a token lists as chosen.
const maxTokenChoices = 512

var mediaKinds = []sdp.Kind{sdp.Audio, sdp.Video}

func kindOf(t *signalpb.Track) sdp.Kind {
	if t.GetCodec() == signalpb.Codec_CODEC_OPUS {
		return sdp.Audio
	}
	return sdp.Video
}

// wish is what a client has said of one track.
type wish struct {
	// contrary says that it departs from its default, which is to receive all or none.
	contrary bool
	// dropped says that its app has unsubscribed.
	dropped bool
	// unplayable says that it lacks the track's codec.
	unplayable bool
	settings   *livekitpb.TrackSettings
}

// wishes decides which tracks a client should receive, and at what size.
type wishes struct {
	*participantSession
	byTrack map[uint32]wish
	// talked has, for each participant, how many lists of talkers had come when she was last in one.
	talked map[uint32]int
	lists  int
	// changed says that the decision may be out of date, and crowded that it has ever depended on who talks.
	changed, crowded bool
	// placed is nil unless another gateway has not said what the client has chosen. Until its sync, it is to have only these tracks, which it had there.
	placed map[uint32]bool
	// withheld has the participants of whom the client has yet to be told.
	withheld map[uint32]bool
	// barred has the tracks that the client has been told it may not have, or is nil if it may have missed some of that.
	barred map[uint32]bool
	// orders says for some tracks whether the app's server has subscribed the client. That holds until the client chooses again.
	orders map[uint32]bool
}

// edit changes the wishes for some tracks, and returns the sids that name none.
func (w *wishes) edit(sids []string, change func(*wish)) (unknown map[string]bool) {
	unknown, w.changed = map[string]bool{}, true
	for _, sid := range sids {
		unknown[sid] = true
	}
	for _, t := range w.roster.Tracks {
		if sid := w.meeting.TrackSID(t); unknown[sid] {
			edited := w.byTrack[t.Id]
			change(&edited)
			w.byTrack[t.Id] = edited
			delete(unknown, sid)
		}
	}
	return unknown
}

func sidsOf(m *livekitpb.Subscribe) []string {
	sids := slices.Clone(m.GetSids())
	for _, group := range m.GetGroups() {
		sids = append(sids, group.GetSids()...)
	}
	return sids
}

// order takes a change of subscriptions from the app's server.
func (w *wishes) order(m *livekitpb.Subscribe) {
	w.changed, w.unsaved = true, true
	for _, t := range w.roster.Tracks {
		if slices.Contains(m.GetSids(), w.meeting.TrackSID(t)) {
			of := w.byTrack[t.Id]
			of.dropped = of.dropped && !m.GetSubscribe()
			w.orders[t.Id], w.byTrack[t.Id] = m.GetSubscribe(), of
		}
	}
}

// overrule is choose for what the client asks for anew.
func (w *wishes) overrule(m *livekitpb.Subscribe) {
	sids := sidsOf(m)
	maps.DeleteFunc(w.orders, func(id uint32, _ bool) bool { return slices.Contains(sids, w.meeting.TrackSID(w.roster.Track(id))) })
	w.unsaved = true
	w.choose(m)
}

func (w *wishes) choose(m *livekitpb.Subscribe) {
	unknown := w.edit(sidsOf(m), func(of *wish) {
		of.contrary, of.dropped = m.GetSubscribe() != w.hello.GetSettings().GetAutoSubscribe(), !m.GetSubscribe()
	})
	for sid := range unknown {
		if m.GetSubscribe() {
			w.tellFailed(sid, livekitpb.SubscribeFailed_WHY_NOT_FOUND)
		}
	}
}

func (w *wishes) adjust(m *livekitpb.TrackSettings) {
	sids := m.GetSids()
	m.Sids = nil
	w.edit(sids, func(of *wish) {
		w.unsaved = w.unsaved || of.settings.GetDisabled() != m.GetDisabled() && !w.hello.syncsDisabled()
		of.settings = m
	})
}

// sync takes a resumed client's word for what it may have said into a dead socket, as far as its SDK says that.
func (w *wishes) sync(m *livekitpb.Sync) {
	w.placed, w.changed, w.unsaved = nil, true, true
	for id, of := range w.byTrack {
		if w.hello.syncsChoices() {
			of.contrary, of.dropped = false, false
		}
		if of.settings.GetDisabled() && w.hello.syncsDisabled() {
			of.settings = nil
		}
		w.byTrack[id] = of
	}
	if w.hello.syncsChoices() {
		w.choose(m.GetSubscribe())
	}
	w.adjust(&livekitpb.TrackSettings{Sids: m.GetDisabledSids(), Disabled: true})
}

// choices returns nil if they are not known, or are too many for a token.
func (w *wishes) choices(whole bool) *livekitpb.Choices {
	all := new(livekitpb.Choices)
	for id, of := range w.byTrack {
		if of.contrary {
			all.Contrary = append(all.Contrary, id)
		}
		if of.settings.GetDisabled() && (whole || !w.hello.syncsDisabled()) {
			all.Disabled = append(all.Disabled, id)
		}
	}
	if w.placed != nil || !whole && len(all.Contrary)+len(all.Disabled) > maxTokenChoices {
		return nil
	}
	return all
}

func (w *wishes) giveUp(t *signalpb.Track) {
	w.byTrack[t.Id], w.changed = wish{unplayable: true}, true
	w.tellFailed(w.meeting.TrackSID(t), livekitpb.SubscribeFailed_WHY_CODEC)
}

func (w *wishes) tellFailed(sid string, why livekitpb.SubscribeFailed_Why) {
	w.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_SubscribeFailed{SubscribeFailed: &livekitpb.SubscribeFailed{Sid: sid, Why: why}}})
}

func (w *wishes) hear(talking []uint32) {
	w.lists, w.changed = w.lists+1, w.changed || w.crowded
	maps.DeleteFunc(w.talked, func(id uint32, _ int) bool { return w.roster.Participant(id) == nil })
	for _, id := range talking {
		w.talked[w.roster.Track(id).GetParticipant()] = w.lists
	}
}

// best returns the tracks of a kind that the client should have. If it wants more than it has slots for, those
// come first that are not muted, then screens, then those of whoever has talked last, and then the oldest.
func (w *wishes) best(kind sdp.Kind, slots int) (tracks []*signalpb.Track) {
	maps.DeleteFunc(w.byTrack, func(id uint32, _ wish) bool { return w.roster.Track(id) == nil })
	maps.DeleteFunc(w.orders, func(id uint32, _ bool) bool { return w.roster.Track(id) == nil })
	for _, t := range w.roster.Tracks {
		of := w.byTrack[t.Id]
		wanted := of.contrary != w.hello.GetSettings().GetAutoSubscribe() && !of.unplayable
		if ordered, found := w.orders[t.Id]; found {
			wanted = ordered && !of.unplayable
		} else if w.placed != nil {
			wanted = w.placed[t.Id]
		}
		allowed := !w.barred[t.Id] && !w.withheld[t.Participant] && t.Participant != w.self.GetId() && w.self.GetGrants().GetSubscribe()
		if wanted && allowed && kindOf(t) == kind {
			tracks = append(tracks, t)
		}
	}
	if len(tracks) <= slots {
		return tracks
	}
	w.crowded = true
	class := func(t *signalpb.Track) int {
		switch {
		case t.Muted:
			return 2
		case t.Source == signalpb.Source_SOURCE_SCREEN || t.Source == signalpb.Source_SOURCE_SCREEN_AUDIO:
			return 0
		}
		return 1
	}
	slices.SortStableFunc(tracks, func(a, b *signalpb.Track) int {
		return cmp.Or(class(a)-class(b), w.talked[b.Participant]-w.talked[a.Participant])
	})
	return tracks[:slots]
}

// layer returns the one of a track's layers that the client wants.
func (w *wishes) layer(t *signalpb.Track) uint32 {
	settings, top := w.byTrack[t.Id].settings, uint32(len(t.Layers)-1)
	switch {
	case settings == nil:
		return top
	case settings.GetWidth() == 0 && settings.GetHeight() == 0:
		return min(uint32(settings.GetQuality()), top)
	}
	return fittingLayer(t.Layers, settings)
}

// fittingLayer returns the smallest layer that nearly fills a view. Of several with that size, the last has the most frames or bits.
func fittingLayer(layers []*signalpb.Layer, view *livekitpb.TrackSettings) uint32 {
	const nearly = 0.9
	for i, l := range layers[:len(layers)-1] {
		fills := float64(l.Width) >= nearly*float64(view.GetWidth()) && float64(l.Height) >= nearly*float64(view.GetHeight())
		if next := layers[i+1]; fills && (next.Width != l.Width || next.Height != l.Height) {
			return uint32(i)
		}
	}
	return uint32(len(layers) - 1)
}
