package rtc

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxTokenAudience is in bytes. Clients repeat their audience after a resume, and until then a new track is for nobody.
const maxTokenAudience = 512

// restrict takes the client's say on who may receive its tracks, both those that it has and later ones.
func (ps *publications) restrict(m *livekitpb.Audience) {
	if m.GetEverybody() {
		m = nil
	}
	for _, viewer := range m.GetViewers() { // A sid would mean nothing once she has joined again.
		named := ps.roster.Participant(ps.meeting.ParticipantID(viewer.ParticipantSid))
		viewer.Identity, viewer.ParticipantSid = cmp.Or(viewer.Identity, named.GetIdentity()), ""
	}
	ps.unsaved = ps.unsaved || ps.restricted || m != nil
	ps.setAudience(m != nil, m)
	for _, p := range ps.all {
		ps.askToRestrict(p)
	}
}

// setAudience also puts it in the claims of her next tokens.
func (ps *publications) setAudience(restricted bool, m *livekitpb.Audience) {
	claims := &ps.hello.claims
	ps.restricted, ps.audience, claims.Restricted, claims.Viewers = restricted, m, restricted, nil
	if proto.Size(m) <= maxTokenAudience {
		claims.Viewers = session.Encode(m)
	}
}

// inheritAudience takes that of the token with which she has come.
func (ps *publications) inheritAudience() {
	m := new(livekitpb.Audience)
	if proto.Unmarshal(ps.hello.claims.Viewers, m) != nil || len(m.Viewers) == 0 {
		m = nil
	}
	ps.setAudience(ps.hello.claims.Restricted, m)
}

// viewersOf returns nil for everybody.
func (ps *publications) viewersOf(p *publication) *signalpb.Viewers {
	if !ps.restricted {
		return nil
	}
	var identities []string
	for _, viewer := range ps.audience.GetViewers() {
		if viewer.AllTracks || slices.Contains(viewer.TrackSids, p.sid) {
			identities = append(identities, viewer.Identity)
		}
	}
	slices.Sort(identities)
	return &signalpb.Viewers{Identities: slices.Compact(identities)}
}

func (ps *publications) askToRestrict(p *publication) {
	ps.changes.add(func() *signalpb.Change {
		viewers, track := ps.viewersOf(p), ps.roster.Track(p.track.Id)
		if track == nil || p.ended || proto.Equal(viewers, track.Viewers) {
			return nil
		}
		return &signalpb.Change{Kind: &signalpb.Change_Restrict{Restrict: &signalpb.Restrict{Track: track.Id, Viewers: viewers}}}
	}, func(_ *signalpb.Event, why *signalpb.Error) {
		if why != nil {
			ps.stopTrack(p, why.GetMessage())
		}
	})
}

// tellBarred tells the client of the tracks that have been kept from it, or opened to it, since the last call.
func (w *wishes) tellBarred() {
	barred := map[uint32]bool{}
	for _, t := range w.roster.Tracks {
		if t.Participant != w.self.GetId() && !media.Offered(t, w.self.GetIdentity()) {
			barred[t.Id] = true
		}
		if barred[t.Id] != w.barred[t.Id] || w.barred == nil && t.Participant != w.self.GetId() {
			m := &livekitpb.Allowed{ParticipantSid: w.meeting.ParticipantSID(t.Participant), TrackSid: w.meeting.TrackSID(t), Allowed: !barred[t.Id]}
			w.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Allowed{Allowed: m}})
		}
	}
	w.barred = barred
}
