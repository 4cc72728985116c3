package rtc

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// ratings has LiveKit's level and score for each of a room's.
var ratings = map[signalpb.Quality_Level]struct {
	level livekitpb.Qualities_Level
	score float32
}{
	signalpb.Quality_LEVEL_UNSPECIFIED: {livekitpb.Qualities_LEVEL_EXCELLENT, 4.5},
	signalpb.Quality_LEVEL_FAIR:        {livekitpb.Qualities_LEVEL_GOOD, 3.5},
	signalpb.Quality_LEVEL_POOR:        {livekitpb.Qualities_LEVEL_POOR, 2},
	signalpb.Quality_LEVEL_AWAY:        {livekitpb.Qualities_LEVEL_LOST, 1},
}

// news follows the feed, and tells the client who is in the room and how they are. LiveKit's clients are sent states, and not events.
type news struct {
	*participantSession
	*acquaintances
	publications *publications
	// version is the position of the last event, so it rises through a change of gateway too.
	version uint32
	// The client has yet to be told of stale participants, and of the room if that is stale.
	stale     map[uint32]bool
	staleRoom bool
	// What the client has been told of participants, and of tracks.
	talking   map[uint32]float32
	paused    map[uint32]bool
	qualities map[uint32]signalpb.Quality_Level
	// Her token was last renewed at renewed, with the keys in renewedWith.
	renewed     time.Time
	renewedWith keyIDs
	// summary returns the call, sealed, or nil if it cannot move.
	summary func() []byte
}

func newNews(s *participantSession, own *publications, ss *subscriptions, ds *deliveries) *news {
	return &news{participantSession: s, acquaintances: newAcquaintances(s, ss, ds), publications: own, version: uint32(s.position), stale: map[uint32]bool{}}
}

func (n *news) room() *livekitpb.Room { return n.meeting.Room(n.roster.At(n.meeting.MeetingID, 0)) }

func (n *news) describe(p *signalpb.Participant, tracks []*signalpb.Track) *livekitpb.ParticipantInfo {
	info := n.meeting.Participant(p, tracks)
	info.Version = n.version
	return info
}

// describeOther returns what can only be sent.
func (n *news) describeOther(p *signalpb.Participant, tracks []*signalpb.Track) *livekitpb.ParticipantInfo {
	info := n.server.people.describe(n.meeting, p, tracks)
	info.Version = n.version
	return info
}

// describeSelf lists her tracks as she knows them, since a client undoes any mute that it finds to differ.
func (n *news) describeSelf() *livekitpb.ParticipantInfo {
	return n.describe(n.self, n.publications.tracks())
}

func (n *news) describeOthers() (others []*livekitpb.ParticipantInfo) {
	tracks := map[uint32][]*signalpb.Track{}
	for _, t := range n.roster.Tracks {
		tracks[t.Participant] = append(tracks[t.Participant], t)
	}
	for _, p := range n.roster.Participants {
		if p.Id != n.self.GetId() {
			others = append(others, n.describeOther(p, tracks[p.Id]))
		}
	}
	return others
}

func (n *news) apply(event *signalpb.Event) {
	n.version = max(n.version, uint32(event.GetPosition()))
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Joined:
		n.stale[kind.Joined.GetId()], n.staleRoom = true, true
		n.arrive(kind.Joined)
	case *signalpb.Event_Left:
		n.noteDeparture(event)
	case *signalpb.Event_Published:
		n.stale[kind.Published.GetParticipant()], n.staleRoom = true, true
	case *signalpb.Event_Unpublished:
		n.stale[n.roster.Track(kind.Unpublished.GetTrack()).GetParticipant()], n.staleRoom = true, true
	case *signalpb.Event_Muted:
		n.stale[n.roster.Track(kind.Muted.GetTrack()).GetParticipant()] = true
	case *signalpb.Event_Attributes:
		n.noteChange(cmp.Or(kind.Attributes.GetParticipant(), event.GetActor()))
	case *signalpb.Event_Granted:
		n.noteChange(kind.Granted.GetParticipant())
		if kind.Granted.GetParticipant() == n.self.GetId() {
			n.self = proto.CloneOf(n.self) // No roster has her if she is hidden.
			n.self.Grants = kind.Granted.GetGrants()
		}
	case *signalpb.Event_Ended:
		if kind.Ended.GetReason() == signalpb.End_REASON_STORE_RESET {
			n.end(rejoin(livekitpb.DisconnectReason_STATE_MISMATCH, "the store has begun a new era"))
		}
		n.end(stop(livekitpb.DisconnectReason_ROOM_DELETED, "the meeting has ended"))
	case *signalpb.Event_Metadata, *signalpb.Event_Policy, *signalpb.Event_Recording:
		n.staleRoom = true
	}
	n.roster.Apply(event)
	n.share(cmp.Or(event.GetJoined().GetId(), event.GetGranted().GetParticipant(), event.GetAttributes().GetParticipant(), event.GetActor()))
	n.shareTrack(cmp.Or(event.GetMuted().GetTrack(), event.GetRestricted().GetTrack()))
	n.self = cmp.Or(n.roster.Participant(n.self.GetId()), n.self)
}

// share follows an event that may have given the roster its own copy of a participant.
func (n *news) share(id uint32) {
	all := n.roster.Participants
	if i, listed := slices.BinarySearchFunc(all, id, func(p *signalpb.Participant, id uint32) int { return cmp.Compare(p.Id, id) }); listed {
		all[i] = n.server.people.share(n.meeting, all[i])
	}
}

// shareTrack is share for a track.
func (n *news) shareTrack(id uint32) {
	all := n.roster.Tracks
	if i, listed := slices.BinarySearchFunc(all, id, func(t *signalpb.Track, id uint32) int { return cmp.Compare(t.Id, id) }); listed {
		all[i] = n.server.people.shareTrack(n.meeting, all[i])
	}
}

func (n *news) noteChange(participant uint32) {
	n.stale[participant] = true
	if participant == n.self.GetId() {
		n.unsaved = true
	}
}

func (n *news) noteDeparture(event *signalpb.Event) {
	left := event.GetLeft()
	reason := model.Reason(left.GetReason())
	switch p := n.roster.Participant(left.GetParticipant()); {
	case left.GetParticipant() == n.self.GetId() && left.GetReason() == signalpb.Leave_REASON_TIMED_OUT && !n.hello.isBot(): // A bot has then lost its job.
		n.end(rejoin(reason, "the room's owner had lost this gateway"))
	case left.GetParticipant() == n.self.GetId() && left.GetReason() == signalpb.Leave_REASON_MOVED: // Her transfer token follows.
	case left.GetParticipant() == n.self.GetId():
		n.end(stop(reason, "the participant is no longer in the room"))
	case p != nil:
		n.depart(event, n.describe(p, nil))
		n.staleRoom = true
	}
}

// unlist has the client take a track for unpublished. The next flush lists it again.
func (n *news) unlist(t *signalpb.Track) {
	others := slices.DeleteFunc(slices.Clone(n.roster.Tracks), func(other *signalpb.Track) bool { return other.Id == t.Id })
	n.sendChanged(n.describeOther(n.roster.Participant(t.Participant), others))
	n.stale[t.Participant] = true
}

func (n *news) sendChanged(changed ...*livekitpb.ParticipantInfo) {
	if changed != nil {
		n.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Participants{Participants: &livekitpb.Participants{Changed: changed}}})
	}
}

// flush lists departures first, since clients go by identity, and somebody may have come back.
func (n *news) flush() {
	// The token goes first, so that a client comes back with every change that it has seen take effect.
	if n.unsaved {
		n.renewToken()
	}
	changed := n.dueDepartures()
	if len(n.stale) > 0 {
		changed = append(changed, n.takeStale()...)
	}
	n.sendChanged(changed...)
	if n.markTold() {
		n.renewToken()
	}
	if n.staleRoom {
		n.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Room{Room: &livekitpb.RoomChanged{Room: n.room()}}})
	}
	n.staleRoom = false
}

// takeStale describes those who have changed, unless the news of them is withheld.
func (n *news) takeStale() (changed []*livekitpb.ParticipantInfo) {
	for _, id := range slices.Sorted(maps.Keys(n.stale)) {
		switch p := n.roster.Participant(id); {
		case n.withheld[id]:
			continue
		case id == n.self.GetId():
			changed = append(changed, n.describeSelf())
		case p != nil:
			changed = append(changed, n.describeOther(p, n.roster.Tracks))
		}
		delete(n.stale, id)
	}
	return changed
}

// repeat sends all that a client which has resumed may have missed.
func (n *news) repeat(read *livekitpb.Told) {
	talking, paused, qualities := n.talking, n.paused, n.qualities
	n.talking, n.paused, n.qualities = map[uint32]float32{}, map[uint32]bool{}, nil
	for _, p := range n.roster.Participants {
		n.stale[p.Id], n.talking[p.Id] = true, -1
	}
	for _, t := range n.roster.Tracks {
		n.paused[t.Id] = t.Codec != signalpb.Codec_CODEC_OPUS && !paused[t.Id]
	}
	n.repeatDepartures(read)
	n.staleRoom, n.unsaved = true, true
	n.flush()
	n.tellTalking(talking)
	n.tellPaused(paused)
	n.tellQualities(qualities)
}

func (n *news) tick() {
	n.forgetDepartures(n.renewed)
	age := n.since(n.renewed)
	rotated := n.renewedWith != n.server.keysInUse() // The old ones may be retired at any moment.
	n.unsaved = n.unsaved || rotated || age > tokenRenewal || age > n.deliveries.staleAfter()
}

// keyIDs names the key that signs a token, and the one that seals the call in it.
type keyIDs struct{ signing, sealing string }

func (s *Server) keysInUse() keyIDs { return keyIDs{s.Keys()[0].ID, s.Sealer.SealingKeyID()} }

// renewToken sends one that names the present session. A client that has been sent away keeps the one that it was sent away with.
func (n *news) renewToken() {
	if n.socket == nil || n.left {
		return
	}
	session := access.Session{MeetingID: n.meeting.MeetingID, Participant: n.self.GetId()}
	if ds := n.deliveries; ds.holdsBack() {
		session.Secret, session.Position = n.session.Resumption().GetSecret(), ds.unsent()
	}
	n.renewed, n.renewedWith, n.unsaved = n.now, n.server.keysInUse(), false
	claims := n.hello.renewed(n.describeSelf(), session, n.renewed)
	claims.Call = n.summary()
	n.sendToken(claims)
}

func (n *news) sendToken(claims access.Claims) {
	signed, _ := access.Sign(n.server.Keys()[0], claims) // Claims that were read from JSON can be written again.
	n.send(&livekitpb.ToClient{Kind: &livekitpb.ToClient_Token{Token: signed}})
}

// differing returns the ids whose values differ.
func differing[V comparable](a, b map[uint32]V) []uint32 {
	ids := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint32) bool { return a[id] == b[id] })
}

// setTalkers gives a participant the amplitude of her loudest track, from 0 to 1.
func (n *news) setTalkers(m *signalpb.Talkers) {
	talking := map[uint32]float32{}
	for i, decibels := range m.GetLevels() {
		level := float32(math.Pow(10, -float64(decibels)/20))
		if t := n.roster.Track(m.Tracks[i]); t != nil {
			talking[t.Participant] = max(talking[t.Participant], level)
		}
	}
	n.flush()
	n.tellTalking(talking)
}

func (n *news) tellTalking(talking map[uint32]float32) {
	m := &livekitpb.Speakers{}
	for _, id := range differing(n.talking, talking) {
		m.Changed = append(m.Changed, &livekitpb.Speakers_Speaker{ParticipantSid: n.meeting.ParticipantSID(id), Active: talking[id] > 0, Level: talking[id]})
	}
	n.talking = talking
	n.sendIfAny(m, &livekitpb.ToClient{Kind: &livekitpb.ToClient_Speakers{Speakers: m}})
}

// notePauses takes any message of the session that receives.
func (n *news) notePauses(m *signalpb.ServerMessage) {
	if m.GetPaused() != nil || m.GetAttached() != nil {
		paused := map[uint32]bool{}
		for _, id := range m.GetPaused().GetTracks() {
			paused[id] = true
		}
		n.tellPaused(paused)
	}
}

func (n *news) tellPaused(paused map[uint32]bool) {
	m := &livekitpb.Pauses{}
	for _, id := range differing(n.paused, paused) {
		if t := n.roster.Track(id); t != nil {
			m.Changed = append(m.Changed, &livekitpb.Pauses_Pause{ParticipantSid: n.meeting.ParticipantSID(t.Participant), TrackSid: n.meeting.TrackSID(t), Paused: paused[id]})
		}
	}
	n.paused = paused
	n.sendIfAny(m, &livekitpb.ToClient{Kind: &livekitpb.ToClient_Pauses{Pauses: m}})
}

func (n *news) setQualities(news *signalpb.Qualities) {
	qualities := map[uint32]signalpb.Quality_Level{}
	for _, p := range n.roster.Participants {
		if level, known := n.roster.Quality(news, p.Id); known {
			qualities[p.Id] = level
		} else if earlier, told := n.qualities[p.Id]; told && earlier != signalpb.Quality_LEVEL_AWAY {
			qualities[p.Id] = earlier
		} else if told { // LiveKit has no word for unknown, and a client that stays lost joins again.
			qualities[p.Id] = signalpb.Quality_LEVEL_FAIR
		}
	}
	n.flush()
	n.tellQualities(qualities)
}

func (n *news) tellQualities(qualities map[uint32]signalpb.Quality_Level) {
	m := &livekitpb.Qualities{}
	for id, level := range qualities {
		if earlier, told := n.qualities[id]; !told || earlier != level {
			m.Changed = append(m.Changed, &livekitpb.Qualities_Quality{ParticipantSid: n.meeting.ParticipantSID(id), Level: ratings[level].level, Score: ratings[level].score})
		}
	}
	n.qualities = qualities
	n.sendIfAny(m, &livekitpb.ToClient{Kind: &livekitpb.ToClient_Qualities{Qualities: m}})
}

func (n *news) sendIfAny(list proto.Message, m *livekitpb.ToClient) {
	if proto.Size(list) > 0 {
		n.send(m)
	}
}
