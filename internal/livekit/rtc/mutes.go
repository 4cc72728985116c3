package rtc

import (
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A track is as muted as the room has it, unless the room has yet to decide the client's last word. That holds through a change of gateway too.

func (ps *publications) mute(m *livekitpb.Mute) {
	p := ps.withSID(m.GetSid())
	if p == nil {
		return
	}
	p.track.Muted, p.silenced, ps.unsaved = m.GetMuted(), false, true
	ps.askToMute(p)
}

func (ps *publications) askToMute(p *publication) {
	p.mutingFrom = ps.session.NextCounter()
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

// noteMute takes any event, whichever gateway has asked for it. Somebody else's mute overrules what she has yet to get decided.
func (ps *publications) noteMute(event *signalpb.Event) {
	switch p := ps.withID(event.GetMuted().GetTrack()); {
	case p == nil:
	case event.GetActor() != ps.self.GetId():
		ps.silence(p)
	case event.GetCounter() >= p.mutingFrom:
		p.track.Muted, p.mutingFrom = event.GetMuted().GetMuted(), 0
		p.silenced = false
	}
}

// silence tells a client that is muted already only once. At a resume, that could undo an unmute which she has sent into a dead socket.
func (ps *publications) silence(p *publication) {
	p.silenced = p.silenced || !p.track.Muted
	p.track.Muted, p.mutingFrom, ps.unsaved = true, 0, true
	if !p.ended {
		ps.tellMuted(p)
	}
}

func (ps *publications) tellMuted(p *publication) {
	ps.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Mute{Mute: &livekitpb.Mute{Sid: p.sid, Muted: true}}})
}
