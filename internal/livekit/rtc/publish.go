package rtc

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// announcementTicks is how long a track waits for its section.
	announcementTicks = 15
	maxAnnouncement   = 2 * room.MaxTrackNotes
)

// publication is a track that the client sends. The client announces it, and then offers a section for it.
type publication struct {
	sid    string
	serial uint32
	add    *livekitpb.AddTrack
	// track has a MID once it has a section, and an id once the room has it. It is muted as far as the client knows.
	track *signalpb.Track
	// age counts the ticks without a section.
	age int
	// ended says that the client has been told to stop, and silenced that it has been told to mute.
	ended, silenced, watched bool
	// fellBack says that it was announced as VP9, and is asked for in VP8.
	fellBack bool
	demand   *signalpb.Demand
}

// publications keeps the room agreed with the client on what that sends.
type publications struct {
	*participantSession
	changes *queue
	all     []*publication
	serial  uint32
	// restricted says that the client wants only some people to receive its tracks. Audience names them, unless a crash has lost it.
	restricted bool
	audience   *livekitpb.Audience
	// unplayable counts the ticks for which somebody has been unable to play VP9, from 1, or is 0.
	unplayable int
}

func (ps *publications) find(matches func(*publication) bool) *publication {
	if i := slices.IndexFunc(ps.all, matches); i >= 0 {
		return ps.all[i]
	}
	return nil
}

func (ps *publications) withID(id uint32) *publication {
	return ps.find(func(p *publication) bool { return id != 0 && p.track.Id == id })
}

func (ps *publications) withSID(sid string) *publication {
	return ps.find(func(p *publication) bool { return p.sid == sid })
}

// tracks returns those that the client believes that it has.
func (ps *publications) tracks() (tracks []*signalpb.Track) {
	for _, p := range ps.all {
		if !p.ended {
			tracks = append(tracks, p.track)
		}
	}
	return tracks
}

func (ps *publications) announce(add *livekitpb.AddTrack) {
	ps.serial++
	track := model.Announced(add, ps.self.GetId(), ps.serial)
	refusal := &livekitpb.Outcome{Code: livekitpb.Outcome_CODE_UNSUPPORTED, Repeats: &livekitpb.Outcome_AddTrack{AddTrack: add}}
	switch {
	case add.GetSid() != "":
		refusal.Message = "unimplemented: a track has one codec in lantern"
	case proto.Size(add) > maxAnnouncement:
		refusal.Code, refusal.Message = livekitpb.Outcome_CODE_LIMIT, "the track's description is too long"
	case !room.MayPublish(ps.self.GetGrants(), track.Source) && (!track.Muted || !ps.self.GetGrants().GetPublish()):
		refusal.Code, refusal.Message = livekitpb.Outcome_CODE_FORBIDDEN, "this participant may not publish from a "+enum.Word(track.Source)
	case len(ps.tracks()) >= room.MaxTracks:
		refusal.Code, refusal.Message = livekitpb.Outcome_CODE_LIMIT, fmt.Sprintf("a participant may publish at most %d tracks", room.MaxTracks)
	default:
		p := ps.add(add, ps.serial)
		ps.save()
		ps.tellAdded(p)
		return
	}
	ps.tellOutcome(refusal)
}

func (ps *publications) add(add *livekitpb.AddTrack, serial uint32) *publication {
	track := model.Announced(add, ps.self.GetId(), serial)
	p := &publication{sid: ps.meeting.TrackSID(track), serial: serial, add: add, track: track}
	track.Codec, track.Layers = p.codec(ps.takesVP9()), p.sizes()
	ps.all = append(ps.all, p)
	return p
}

func (ps *publications) tellAdded(p *publication) {
	added := &livekitpb.TrackAdded{Cid: p.add.GetCid(), Track: ps.meeting.Track(p.track)}
	ps.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_TrackAdded{TrackAdded: added}})
}

// codec returns the one that the client has named, if a room carries that.
func (p *publication) codec(takesVP9 bool) signalpb.Codec {
	if p.add.GetType() != livekitpb.TrackType_VIDEO {
		return signalpb.Codec_CODEC_OPUS
	}
	carried := sdp.Codecs()
	if takesVP9 {
		carried = append(carried, vp9)
	}
	for _, encoding := range p.add.GetEncodings() {
		for _, codec := range carried {
			if strings.EqualFold(path.Base(encoding.GetCodec()), enum.Word(codec)) {
				return codec
			}
		}
	}
	return signalpb.Codec_CODEC_UNSPECIFIED
}

// sizes returns the layers that the client has announced, smallest first.
func (p *publication) sizes() (layers []*signalpb.Layer) {
	announced := slices.SortedFunc(slices.Values(p.add.GetLayers()), func(a, b *livekitpb.VideoLayer) int {
		return cmp.Or(cmp.Compare(a.GetWidth(), b.GetWidth()), cmp.Compare(a.GetQuality(), b.GetQuality()))
	})
	for _, l := range announced[:min(len(announced), room.MaxLayers)] {
		layers = append(layers, &signalpb.Layer{Width: l.GetWidth(), Height: l.GetHeight(), Bitrate: l.GetBitrate()})
	}
	if layers == nil {
		return []*signalpb.Layer{{Width: p.add.GetWidth(), Height: p.add.GetHeight()}}
	}
	return layers
}

// accept takes the sections in which an offer sends, ends the tracks that have lost theirs, and returns those that have gained one.
func (ps *publications) accept(offer *sdp.Offer) (fresh []*publication) {
	sections := ps.match(offer)
	ps.all = slices.DeleteFunc(ps.all, func(p *publication) bool {
		gone := p.track.Mid != "" && sections[p] == nil
		if gone {
			ps.unpublish(p)
		}
		return gone
	})
	for _, p := range ps.all {
		s := sections[p]
		if s == nil || p.ended {
			continue
		}
		if offered, err := p.accept(s); err != nil {
			ps.stopTrack(p, err.Error())
		} else if p.track.Mid == "" {
			p.complete(offered)
			fresh = append(fresh, p)
		}
		p.track.Mid = s.MID
	}
	return fresh
}

func (p *publication) accept(s *sdp.Section) (*signalpb.Track, error) {
	s.Stereo, s.Continuous = p.add.GetStereo(), p.add.GetDisableDtx()
	switch model.Codec(p.track) {
	case signalpb.Codec_CODEC_UNSPECIFIED:
		return s.Publish(p.track.Source, sdp.Codecs())
	case vp9:
		return p.acceptVP9(s)
	default:
		return s.Publish(p.track.Source, []signalpb.Codec{p.track.Codec})
	}
}

// match gives tracks their sections: by the id that the client has announced, or else as in the
// last offer, or else in order, since Firefox makes up other ids.
func (ps *publications) match(offer *sdp.Offer) map[*publication]*sdp.Section {
	sections := map[*publication]*sdp.Section{}
	left := slices.DeleteFunc(slices.Clone(offer.Sections), func(s *sdp.Section) bool { return !s.Sends })
	for _, fits := range []func(*publication, *sdp.Section) bool{
		func(p *publication, s *sdp.Section) bool {
			return p.track.Mid == s.MID && p.add.GetCid() == s.SentTrack()
		},
		func(p *publication, s *sdp.Section) bool { return p.track.Mid == "" && p.add.GetCid() == s.SentTrack() },
		func(p *publication, s *sdp.Section) bool { return p.track.Mid == s.MID },
		func(p *publication, _ *sdp.Section) bool { return p.track.Mid == "" },
	} {
		left = slices.DeleteFunc(left, func(s *sdp.Section) bool {
			p := ps.find(func(p *publication) bool { return sections[p] == nil && kindOf(p.track) == s.Kind && fits(p, s) })
			if p != nil {
				sections[p] = s
			}
			return p != nil
		})
	}
	return sections
}

// complete adds what a section says of its track. The RIDs stand for a quarter, a half and the full size.
func (p *publication) complete(offered *signalpb.Track) {
	layers, sizes := slices.Clone(offered.Layers), p.track.Layers
	p.track.Codec, p.track.BetterCodecs, p.track.Scalable = offered.Codec, offered.BetterCodecs, isScalable(offered, len(sizes))
	if p.track.Scalable {
		sizes[0].Rid, sizes[0].Ssrc, sizes[0].RtxSsrc = layers[0].Rid, layers[0].Ssrc, layers[0].RtxSsrc
		return
	}
	slices.SortStableFunc(layers, func(a, b *signalpb.Layer) int { return strings.Index("qhf", a.Rid) - strings.Index("qhf", b.Rid) })
	for i, l := range layers {
		size := sizes[max(len(sizes)-len(layers)+i, 0)]
		l.Width, l.Height, l.Bitrate = size.Width, size.Height, size.Bitrate
	}
	p.track.Layers = layers
}

func (ps *publications) publish(fresh []*publication) {
	for _, p := range fresh {
		ps.changes.add(func() *signalpb.Change {
			if p.ended || p.track.Id != 0 {
				return nil
			}
			p.track.Viewers = ps.viewersOf(p)
			return &signalpb.Change{Kind: &signalpb.Change_Publish{Publish: proto.CloneOf(p.track)}}
		}, func(_ *signalpb.Event, why *signalpb.Error) {
			if why != nil {
				ps.stopTrack(p, why.GetMessage())
			}
		})
	}
}

func (ps *publications) unpublish(p *publication) {
	if p.ended {
		return
	}
	p.ended, ps.unsaved = true, true
	ps.changes.add(func() *signalpb.Change {
		if p.track.Id == 0 {
			return nil
		}
		return &signalpb.Change{Kind: &signalpb.Change_Unpublish{Unpublish: &signalpb.Unpublish{Track: p.track.Id}}}
	}, func(*signalpb.Event, *signalpb.Error) {}) // It is refused only if the track has gone already.
}

// stopTrack ends a track against the client's will.
func (ps *publications) stopTrack(p *publication, why string) {
	if !p.ended {
		ps.unpublish(p)
		ps.tellOutcome(&livekitpb.Outcome{Code: livekitpb.Outcome_CODE_UNSUPPORTED, Message: why, Repeats: &livekitpb.Outcome_AddTrack{AddTrack: p.add}})
		ps.tell(p)
	}
}

func (ps *publications) mute(m *livekitpb.Mute) {
	p := ps.withSID(m.GetSid())
	if p == nil {
		return
	}
	p.track.Muted, p.silenced, ps.unsaved = m.GetMuted(), false, true
	ps.askToMute(p)
}

func (ps *publications) askToMute(p *publication) {
	ps.changes.add(func() *signalpb.Change {
		if p.track.Id == 0 || p.ended {
			return nil
		}
		return &signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: p.track.Id, Muted: p.track.Muted}}}
	}, func(_ *signalpb.Event, why *signalpb.Error) {
		if why != nil {
			ps.silence(p)
		}
	})
}

func (ps *publications) silence(p *publication) {
	p.track.Muted, p.silenced = true, true
	ps.tell(p)
}

// note gives the client's tracks their ids, and passes on what others have done to them.
func (ps *publications) note(event *signalpb.Event) {
	if t := event.GetPublished(); t != nil && t.Participant == ps.self.GetId() {
		if p := ps.withSID(ps.meeting.TrackSID(t)); p != nil {
			p.track.Id, ps.unsaved = t.Id, true
		}
	}
	if p := ps.withID(event.GetMuted().GetTrack()); p != nil && event.GetActor() != ps.self.GetId() {
		ps.silence(p)
	}
	if p := ps.withID(event.GetUnpublished().GetTrack()); p != nil && !p.ended {
		p.ended = true
		ps.tell(p)
	}
	// Subscriptions are private, so a track counts as received once anybody else is there. Bots wait for that before they speak.
	for _, p := range ps.all {
		if !p.watched && p.track.Id != 0 && (len(ps.roster.Participants) > 1 || event.GetJoined() != nil) {
			p.watched = true
			ps.after(tick, func() {
				ps.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_TrackWatched{TrackWatched: &livekitpb.TrackRef{Sid: p.sid}}})
			})
		}
	}
}

// tell sends what the room has decided for a track.
func (ps *publications) tell(p *publication) {
	if p.ended {
		ps.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_TrackEnded{TrackEnded: &livekitpb.TrackRef{Sid: p.sid}}})
	} else if p.silenced {
		ps.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Mute{Mute: &livekitpb.Mute{Sid: p.sid, Muted: true}}})
	}
}

func (ps *publications) demand(m *signalpb.Demand) {
	p := ps.withID(m.GetTrack())
	if p == nil {
		return
	}
	p.demand = m
	demand := &livekitpb.Demand{TrackSid: p.sid}
	for i := range room.MaxLayers {
		wanted := m.GetLayers()>>min(i, len(p.track.Layers)-1)&1 != 0 || p.track.Scalable && m.GetLayers() != 0
		demand.Layers = append(demand.Layers, &livekitpb.Demand_Layer{Quality: livekitpb.VideoQuality(i), Wanted: wanted})
	}
	demand.Codecs = []*livekitpb.Demand_OfCodec{{Codec: enum.Word(model.Codec(p.track)), Layers: demand.Layers}}
	ps.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Demand{Demand: demand}})
}

// repeat sends what a client that has resumed may have missed.
func (ps *publications) repeat() {
	for _, p := range ps.all {
		ps.tell(p)
		ps.demand(p.demand)
	}
}

func (ps *publications) tick() {
	ps.all = slices.DeleteFunc(ps.all, func(p *publication) bool {
		p.age++
		return p.track.Mid == "" && p.age > announcementTicks
	})
}
