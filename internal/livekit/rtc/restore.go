package rtc

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file gives each part of a call the state that another gateway has described.

func (c *connection) restore(state *livekitpb.PeerConnection, has *signalpb.Recalled) (err error) {
	c.session.Outrank(has.GetCounter())
	if state.Association == nil {
		return nil
	}
	c.fingerprint, c.keyed, c.channels = state.Fingerprint, true, datachannel.Restore(c.now, c.channelConfig(), state.Association)
	c.channels.Withholds = !c.opensChannels
	// A gateway that still has a session may acknowledge more.
	if acknowledged := channelStateOf(has).Acknowledged; acknowledged != nil && has.GetSessions() == 1 {
		c.channels.GoOnFrom(*acknowledged)
	}
	c.described = proto.CloneOf(has.GetTransport())
	c.described.Fingerprint = state.ClientFingerprint
	c.endpoint = c.present()
	if c.endpoint.Ufrag != state.Ufrag {
		c.endpoint.Ufrag, c.endpoint.UDP = state.Ufrag, nil
		for _, text := range state.Addresses {
			address, _ := netip.ParseAddrPort(text) // A gateway has written it.
			c.endpoint.UDP = append(c.endpoint.UDP, address)
		}
	}
	c.records, err = datachannel.NewRecords(state.Records)
	if c.opensChannels {
		return cmp.Or(err, c.channels.Resume())
	}
	return err
}

// channelStateOf returns what the last datagram for the client has told the owner. It is empty if that knows of none.
func channelStateOf(has *signalpb.Recalled) *livekitpb.ChannelState {
	state := new(livekitpb.ChannelState)
	if proto.Unmarshal(has.GetChannelState(), state) != nil {
		state.Reset()
	}
	return state
}

// fence calls done once no request of an earlier gateway's can commit. It asks for the numbers that this one may not have logged.
func (c *connection) fence(done func()) {
	change := &signalpb.Change{Kind: &signalpb.Change_Extend{Extend: cmp.Or(c.described, &signalpb.Transport{})}}
	c.unnumbered++
	c.changes.add(func() *signalpb.Change { return change }, func(*signalpb.Event, *signalpb.Error) {
		c.unnumbered--
		c.post(done) // By then the feed's earlier events have been taken.
	})
}

func (n *negotiator) restore(state *livekitpb.Call) {
	if n.up.described != nil {
		n.last = sdp.Resumed(n.up.described, state.ClientUfrag, state.Answers)
	}
	n.offers = state.Offers
	for i, video := range state.VideoSections {
		kind := map[bool]sdp.Kind{true: sdp.Video, false: sdp.Audio}[video]
		if i == 0 {
			kind = sdp.Data
		}
		n.kinds = append(n.kinds, kind)
	}
}

func (ps *publications) restore(state *livekitpb.Call) {
	ps.serial = state.Serial
	if state.Restricted {
		ps.setAudience(true, state.Audience)
	}
	for _, saved := range state.Publications {
		p := ps.add(saved.Add, saved.Serial)
		p.ended, p.silenced, p.watched, p.track.Muted = saved.Ended, saved.Silenced, saved.Published, saved.Muted
		p.fellBack, p.mutingFrom = saved.FellBack, saved.MutingFrom
		switch i := slices.IndexFunc(ps.roster.Tracks, func(t *signalpb.Track) bool { return ps.owns(t) && ps.meeting.TrackSID(t) == p.sid }); {
		case i >= 0:
			p.track = proto.CloneOf(ps.roster.Tracks[i])
			if lastRelease := state.Position == 0; lastRelease && saved.Muted { // It does not say what is undecided, and a mute is the safe side.
				p.mutingFrom = ps.session.NextCounter()
			}
			if p.mutingFrom != 0 {
				p.track.Muted = saved.Muted
			} else {
				p.silenced = p.track.Muted && (saved.Silenced || !saved.Muted)
			}
		case saved.Published || saved.Ended:
			p.ended, p.track.Mid = true, saved.Mid
		}
		// Any other gets its section again from the client's next offer, and is published then.
	}
}

func (ps *publications) owns(t *signalpb.Track) bool { return t.Participant == ps.self.GetId() }

// reconcile asks for what an earlier gateway meant to, and did not get committed.
func (ps *publications) reconcile() {
	for _, t := range ps.roster.Tracks {
		if !ps.owns(t) {
			continue
		}
		p := ps.withID(t.Id)
		if p == nil || p.ended {
			ps.unpublish(&publication{track: t})
			continue
		}
		if p.mutingFrom != 0 && p.track.Muted != t.Muted {
			ps.askToMute(p)
		}
		if ps.audience != nil || ps.restricted && t.Viewers == nil {
			ps.askToRestrict(p)
		}
	}
}

func (ss *subscriptions) restore(state *livekitpb.Call, playing []*signalpb.Subscription) {
	// Any SSRC may have been announced before, and the last description may not have arrived.
	ss.placements, ss.known = 1, 1
	for i := range ss.slots {
		ss.slots[i].ssrc = ss.ssrc(i)
	}
	for _, sub := range playing {
		ss.note(sub)
	}
	for _, p := range state.Placements {
		for len(ss.slots) <= int(p.Slot) {
			ss.slots = append(ss.slots, slot{kind: sdp.Video})
		}
		s := &ss.slots[p.Slot]
		s.track, s.ssrc, s.mid = p.Track, p.Ssrc, p.Mid
		if s.playing == s.track && s.ssrc == ss.ssrc(int(p.Slot)) {
			ss.byTrack[p.Track] = wish{settings: &livekitpb.TrackSettings{Quality: livekitpb.VideoQuality(s.layer)}}
		} else {
			s.since = ss.placements + 1
		}
	}
	ss.reserved = state.ReservedSections
	ss.wishes.restore(state)
}

func (w *wishes) restore(state *livekitpb.Call) {
	maps.Copy(w.orders, state.Orders)
	contrary := state.Choices.GetContrary()
	if state.Choices == nil {
		w.placed = map[uint32]bool{}
		for _, p := range state.Placements {
			w.placed[p.Track] = true
		}
		if !state.AutoSubscribe {
			contrary = slices.Collect(maps.Keys(w.placed))
		}
	}
	for _, id := range contrary {
		w.byTrack[id] = wish{contrary: true, settings: w.byTrack[id].settings}
	}
	for _, id := range state.Choices.GetDisabled() {
		w.byTrack[id] = wish{contrary: w.byTrack[id].contrary, settings: &livekitpb.TrackSettings{Disabled: true}}
	}
}
