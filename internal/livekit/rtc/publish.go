package rtc

import (
	"fmt"
	"log/slog"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/enum"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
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
	// mutingFrom is 0 unless the room has yet to decide her last mute or unmute. Her requests from that counter on are no older.
	mutingFrom uint64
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
	// early has what the last offer sends that has yet to be announced, by the client's ids. The Android SDK holds announcements back during a resume.
	early map[string]*signalpb.Track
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
	case ps.hello.onRust() && namesOnlyOthers(add, ps.takesVP9()): // It would offer no other, and heeds no later refusal.
		refusal.Message = "a track in several layers cannot have the codec " + add.Encodings[0].Codec
	case !room.MayPublish(ps.self.GetGrants(), track.Source) && (!track.Muted || !ps.self.GetGrants().GetPublish()):
		refusal.Code, refusal.Message = livekitpb.Outcome_CODE_FORBIDDEN, "this participant may not publish from a "+enum.Word(track.Source)
	case len(ps.tracks()) >= room.MaxTracks:
		refusal.Code, refusal.Message = livekitpb.Outcome_CODE_LIMIT, fmt.Sprintf("a participant may publish at most %d tracks", room.MaxTracks)
	default:
		p := ps.add(add, ps.serial)
		ps.takeEarlySection(p)
		ps.save()
		ps.tellAdded(p)
		return
	}
	ps.refuse(refusal)
}

// refuse logs the reason too, since most SDKs keep it from their app.
func (ps *publications) refuse(refusal *livekitpb.Outcome) {
	if ps.server.noteLimit.AllowN(ps.now, 1) {
		slog.Warn("track refused", "protocol", "livekit", "room", ps.meeting.Name, "identity", ps.self.GetIdentity(), "why", refusal.Message)
	}
	ps.tellOutcome(refusal)
}

func (ps *publications) add(add *livekitpb.AddTrack, serial uint32) *publication {
	track := model.Announced(add, ps.self.GetId(), serial)
	p := &publication{sid: ps.meeting.TrackSID(track), serial: serial, add: add, track: track}
	track.Codec, track.Layers = namedCodec(add, ps.takesVP9()), p.sizes()
	ps.all = append(ps.all, p)
	return p
}

func (ps *publications) tellAdded(p *publication) {
	added := &livekitpb.TrackAdded{Cid: p.add.GetCid(), Track: ps.meeting.Track(p.track)}
	ps.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_TrackAdded{TrackAdded: added}})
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
		ps.refuse(&livekitpb.Outcome{Code: livekitpb.Outcome_CODE_UNSUPPORTED, Message: why, Repeats: &livekitpb.Outcome_AddTrack{AddTrack: p.add}})
		ps.tell(p)
	}
}

// note gives the client's tracks their ids, and passes on what others have done to them.
func (ps *publications) note(event *signalpb.Event) {
	if t := event.GetPublished(); t != nil && t.Participant == ps.self.GetId() {
		if p := ps.withSID(ps.meeting.TrackSID(t)); p != nil {
			p.track.Id, ps.unsaved = t.Id, true
		}
	}
	ps.noteMute(event)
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
		ps.tellMuted(p)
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
		lapsed := p.track.Mid == "" && p.age > announcementTicks
		if lapsed {
			ps.stopTrack(p, "no offer has had a section for the track")
		}
		return lapsed
	})
}
