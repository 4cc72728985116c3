package room

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// The functions here return the entry that a wish comes to, and change
// nothing. The owner adds that entry before it decides the next wish, without
// waiting for the commit: an owner's entries commit in order or it is fenced,
// so it never has to take one back.

// Open returns a new room's first entry, for the cluster's version.
func Open(cluster uint32) *logpb.Entry {
	settings := index.DefaultSettings()
	settings.Version = cluster //mutant:room-version
	return &logpb.Entry{Detail: &logpb.Entry_Opened{Opened: settings}}
}

// Dismiss returns the entry that removes a participant.
func (s *State) Dismiss(id uint32, reason signalpb.Leave_Reason) *logpb.Entry {
	who, held := s.members[id].GetParticipant(), s.members[id].GetCredentials()
	left := &signalpb.Leave{Participant: id, Reason: reason, Identity: who.GetIdentity(), Hidden: Hidden(who)}
	return &logpb.Entry{
		Event:  &signalpb.Event{Kind: &signalpb.Event_Left{Left: left}},
		Detail: &logpb.Entry_Credentials{Credentials: &logpb.Credentials{SecretHash: held.GetSecretHash(), Grants: held.GetGrants()}},
	}
}

// Undecided reports whether a participant is in the room, and the log has yet to decide one of its counters.
func (s *State) Undecided(actor uint32, counter uint64) bool {
	m := s.members[actor]
	return m != nil && counter > m.Counter //mutant:counter-once
}

// Request returns the entry that decides a participant's request, which may be
// a rejection. It returns nil if the log has decided that counter already, or
// the participant is gone.
func (s *State) Request(actor uint32, counter uint64, change *signalpb.Change) *logpb.Entry {
	if !s.Undecided(actor, counter) {
		return nil
	}
	m := s.members[actor]
	entry := s.decide(m, m.Credentials.GetGrants(), change)
	entry.Event.Actor, entry.Event.Counter = actor, counter
	return s.fit(entry)
}

// decide takes a nil actor for the admin API.
func (s *State) decide(actor *logpb.Member, grants *signalpb.Grants, change *signalpb.Change) *logpb.Entry {
	d := s.newDecision(actor, grants)
	if identity := d.departedSubject(change); identity != "" {
		return d.outcome(d.aboutDeparted(identity, change))
	}
	return d.outcome(d.validate(change))
}

// Rejection returns the event that turns a change down.
func Rejection(why *signalpb.Error) *signalpb.Event {
	return &signalpb.Event{Kind: &signalpb.Event_Rejected{Rejected: why}}
}

// Reject turns an entry that is yet to be added into the rejection of what it answers.
func Reject(entry *logpb.Entry, why *signalpb.Error) {
	entry.Event = &signalpb.Event{Actor: entry.Event.GetActor(), Counter: entry.Event.GetCounter(), Kind: Rejection(why).Kind}
	entry.Detail, entry.Saving, entry.Sender, entry.ExpectedSize, entry.Temporary = nil, nil, nil, nil, false
}

// decision fills in its entry as it goes; a refusal discards that.
type decision struct {
	*State
	actor  *logpb.Member
	self   uint32
	grants *signalpb.Grants
	entry  *logpb.Entry
	// followed is the new id of somebody whom the actor has named by that of an earlier, visible session.
	followed uint32
}

func (s *State) newDecision(actor *logpb.Member, grants *signalpb.Grants) decision {
	return decision{State: s, actor: actor, self: actor.GetParticipant().GetId(), grants: grants, entry: &logpb.Entry{Event: &signalpb.Event{}}}
}

func (d decision) outcome(refusal *signalpb.Error) *logpb.Entry {
	if refusal != nil {
		return &logpb.Entry{Event: Rejection(refusal)}
	}
	return d.entry
}

func (d decision) validate(change *signalpb.Change) *signalpb.Error {
	event := d.entry.Event
	switch kind := change.GetKind().(type) {
	case *signalpb.Change_Publish:
		return d.publish(kind.Publish)
	case *signalpb.Change_Unpublish:
		event.Kind = &signalpb.Event_Unpublished{Unpublished: kind.Unpublish}
		return d.mayTouchTrack(kind.Unpublish.GetTrack())
	case *signalpb.Change_Mute:
		return d.mute(kind.Mute)
	case *signalpb.Change_Restrict:
		return d.restrict(kind.Restrict)
	case *signalpb.Change_Subscribe:
		return d.subscribe(kind.Subscribe)
	case *signalpb.Change_Leave:
		return d.leave(kind.Leave)
	case *signalpb.Change_Reconnect:
		if HasGatewayDTLS(d.actor) { // It may have subscribed as somebody's second connection.
			return refuse(signalpb.Error_CODE_INVALID, "a transport whose DTLS ends in a gateway cannot be replaced")
		}
		return d.reconnect(kind.Reconnect)
	case *signalpb.Change_Extend:
		return d.extend(kind.Extend)
	case *signalpb.Change_GrowSlots:
		return d.growSlots(kind.GrowSlots)
	case *signalpb.Change_Attributes:
		return d.attributes(kind.Attributes)
	case *signalpb.Change_Message:
		return d.message(kind.Message)
	case *signalpb.Change_Metadata:
		if size := len(kind.Metadata.GetValue()); size > MaxMetadata {
			return refuse(signalpb.Error_CODE_LIMIT, "%v", tooLong("the metadata", size, MaxMetadata))
		}
		event.Kind = &signalpb.Event_Metadata{Metadata: kind.Metadata}
		return needs(d.grants.GetModerate(), "moderate")
	case *signalpb.Change_End:
		event.Kind = End(signalpb.End_REASON_REQUESTED).Event.Kind
		return needs(d.grants.GetModerate(), "moderate")
	case *signalpb.Change_Readmit:
		return d.readmit(kind.Readmit)
	case *signalpb.Change_Grants:
		return d.setGrants(kind.Grants)
	case *signalpb.Change_Policy:
		return d.setPolicy(kind.Policy)
	case *signalpb.Change_Admit:
		return d.admit(kind.Admit)
	case *signalpb.Change_Move:
		return d.move(kind.Move)
	case *signalpb.Change_StartRecording:
		return d.startRecording(kind.StartRecording)
	case *signalpb.Change_RecordingLayout:
		return d.setRecordingLayout(kind.RecordingLayout)
	case *signalpb.Change_StopRecording:
		return d.stopRecording(kind.StopRecording)
	}
	return refuse(signalpb.Error_CODE_INVALID, "the change is empty, or of a kind that this worker does not know")
}

func (d decision) publish(track *signalpb.Track) *signalpb.Error {
	if refusal := needs(d.grants.GetPublish(), "publish"); refusal != nil {
		return refusal
	}
	var others []*signalpb.Track
	for _, id := range d.tracksOf[d.self] {
		others = append(others, d.tracks[id])
	}
	if refusal := d.checkNewTrack(track, d.actor.Credentials.Transport, others); refusal != nil {
		return refusal
	}
	silenced := slices.Contains(d.actor.SilencedBefore, track.Source) && mayKeepMuted(d.grants, track.Source)
	if !mayHave(d.grants, track) && !silenced {
		return mayUnmute(d.grants, track.Source)
	}
	viewers, refusal := d.sortedViewers(track.Viewers)
	track = proto.CloneOf(track)
	track.Id, track.Participant, track.Viewers = d.lastID+1, d.self, viewers
	d.entry.Event.Kind = &signalpb.Event_Published{Published: track}
	return refusal
}

// checkNewTrack refuses a track that does not fit its publisher's transport, or her other tracks.
func (s *State) checkNewTrack(track *signalpb.Track, transport *signalpb.Transport, others []*signalpb.Track) *signalpb.Error {
	switch err := checkTrack(track, transport); {
	case err != nil:
		return refuse(signalpb.Error_CODE_INVALID, "%v", err)
	case track.Scalable && s.Version() < version.ScalableTracks:
		return TooNew("a track can be scalable")
	case slices.ContainsFunc(others, func(other *signalpb.Track) bool { return other.Mid == track.Mid }):
		return refuse(signalpb.Error_CODE_INVALID, "another track has the MID %q", track.Mid)
	case len(others) >= MaxTracks:
		return refuse(signalpb.Error_CODE_LIMIT, "a participant may publish at most %d tracks", MaxTracks)
	}
	return nil
}

func (d decision) mute(mute *signalpb.Mute) *signalpb.Error {
	if refusal := d.mayTouchTrack(mute.GetTrack()); refusal != nil {
		return refusal
	}
	d.entry.Event.Kind = &signalpb.Event_Muted{Muted: mute}
	switch track := d.tracks[mute.Track]; {
	case mute.Muted:
		return nil
	case track.Participant != d.self:
		return refuse(signalpb.Error_CODE_FORBIDDEN, "only its publisher may unmute a track")
	default:
		return mayUnmute(d.grants, track.Source)
	}
}

func (d decision) subscribe(sub *signalpb.Subscription) *signalpb.Error {
	if refusal := needs(d.grants.GetSubscribe() && (sub.GetTrack() == 0 || d.mayReceive(d.actor)), "subscribe"); refusal != nil {
		return refusal
	}
	transport := d.actor.Credentials.Transport
	if sub.GetSlot() >= slotsOf(d.actor) {
		return refuse(signalpb.Error_CODE_INVALID, "there is no slot %d: the transport has %d", sub.GetSlot(), slotsOf(d.actor))
	}
	d.entry.Event.Kind = &signalpb.Event_Subscribed{Subscribed: sub}
	if sub.Track == 0 {
		return nil
	}
	track := d.tracks[sub.Track]
	if track == nil {
		return refuse(signalpb.Error_CODE_NOT_FOUND, "there is no track %d", sub.Track)
	}
	if !d.mayView(d.actor, track) { //mutant:viewers-only
		return refuse(signalpb.Error_CODE_FORBIDDEN, "the publisher of track %d keeps it from this participant", sub.Track)
	}
	if !fits(d.actor, sub.Slot, track) {
		return refuse(signalpb.Error_CODE_INVALID, "track %d is %v, and slot %d is for the other kind of media", sub.Track, track.Codec, sub.Slot)
	}
	if !media.Plays(transport, track.Codec) {
		return refuse(signalpb.Error_CODE_INVALID, "track %d is %v, which the transport cannot receive", sub.Track, track.Codec)
	}
	if !media.Readable(transport, track) {
		return refuse(signalpb.Error_CODE_INVALID, "track %d is encrypted end to end, and this client has no key for it", sub.Track)
	}
	return nil
}

func (d decision) leave(leave *signalpb.Leave) *signalpb.Error {
	id, refusal := d.subject(leave.GetParticipant())
	reason := signalpb.Leave_REASON_REMOVED
	if id == d.self {
		reason = signalpb.Leave_REASON_LEFT
	}
	dismissal := d.Dismiss(id, reason)
	d.entry.Event.Kind, d.entry.Detail = dismissal.Event.Kind, dismissal.Detail
	return refusal
}

func (d decision) readmit(readmit *signalpb.Readmit) *signalpb.Error {
	if refusal := needs(d.grants.GetModerate(), "moderate"); refusal != nil {
		return refusal
	}
	if d.Removal(readmit.GetIdentity()) == nil {
		return refuse(signalpb.Error_CODE_NOT_FOUND, "no removal holds against the identity %s", quoted(readmit.GetIdentity()))
	}
	d.entry.Event.Kind = &signalpb.Event_Readmitted{Readmitted: readmit}
	return nil
}

func (d decision) reconnect(transport *signalpb.Transport) *signalpb.Error {
	if d.actor == nil {
		return refuse(signalpb.Error_CODE_INVALID, "only a participant has a transport")
	}
	if transport.GetJob() != d.actor.Credentials.GetTransport().GetJob() {
		return refuse(signalpb.Error_CODE_INVALID, "only a join can name a job")
	}
	if held := d.actor.Credentials.GetTransport(); transport.GetGatewayDtls() != held.GetGatewayDtls() || transport.GetReceivesFor() != held.GetReceivesFor() {
		return refuse(signalpb.Error_CODE_INVALID, "only a gateway's join can set gateway_dtls or receives_for")
	}
	if err := checkTransport(transport); err != nil {
		return refuse(signalpb.Error_CODE_INVALID, "%v", err)
	}
	if refusal := d.checkServable(transport); refusal != nil {
		return refusal
	}
	d.entry.Event.Kind = &signalpb.Event_Reconnected{Reconnected: &signalpb.Reconnected{}}
	d.entry.Detail = &logpb.Entry_Transport{Transport: transport}
	return nil
}

func (d decision) attributes(change *signalpb.Attributes) *signalpb.Error {
	id, refusal := d.subject(change.GetParticipant())
	refusal = cmp.Or(refusal, d.notHidden(id))
	if refusal != nil {
		return refusal
	}
	for _, set := range []map[string]string{change.GetValues(), merged(d.members[id].Participant.Attributes, change.GetValues())} {
		if err := CheckAttributes(set); err != nil {
			return refuse(signalpb.Error_CODE_LIMIT, "%v", err)
		}
	}
	if d.actor != nil && !HasGatewayDTLS(d.actor) && hasGatewaysKey(change.GetValues()) {
		return refuse(signalpb.Error_CODE_FORBIDDEN, "attributes whose keys begin with %q are reserved", GatewayKeyPrefix)
	}
	if key, found := lockedKey(d.actor, change.GetValues()); found && id == d.self {
		return lockedAttribute(key)
	}
	d.entry.Event.Kind = &signalpb.Event_Attributes{Attributes: &signalpb.Attributes{Participant: id, Values: change.GetValues()}}
	return nil
}

// CheckWebhookTopic says why a message with this topic cannot be a webhook, if it cannot.
func CheckWebhookTopic(topic string) error {
	if size := len(protojson.MarshalOptions{}.Format(&signalpb.AppMessage{Topic: topic})); size > maxWebhookTopic {
		return tooLong("the topic, as its webhook would have it,", size, maxWebhookTopic)
	}
	return nil
}

// subject resolves whom a change is about, and checks the right to make it.
func (d decision) subject(id uint32) (uint32, *signalpb.Error) {
	if id == 0 {
		id = d.self
	}
	if !d.reaches(id) {
		return id, refuse(signalpb.Error_CODE_NOT_FOUND, "there is no participant %d", id)
	}
	return id, needs(id == d.self || d.grants.GetModerate(), "moderate")
}

// reaches reports whether a participant exists for the actor. A hidden one does only for the admin API, and for itself.
func (d decision) reaches(id uint32) bool {
	m, knowsHidden := d.members[id], d.actor == nil || id == d.self || id == d.followed
	return m != nil && (knowsHidden || !Hidden(m.Participant))
}

func (d decision) mayTouchTrack(id uint32) *signalpb.Error {
	track := d.tracks[id]
	if track == nil {
		return refuse(signalpb.Error_CODE_NOT_FOUND, "there is no track %d", id)
	}
	return needs(track.Participant == d.self || d.grants.GetModerate(), "moderate")
}

func needs(granted bool, grant string) *signalpb.Error {
	if granted {
		return nil
	}
	return refuse(signalpb.Error_CODE_FORBIDDEN, "this needs the %s grant", grant)
}

// quoted returns the start of a caller's text, for a refusal. The state remembers thousands of those.
func quoted(text string) string {
	const most = 80
	text = strconv.Quote(text)
	if len(text) > most {
		return strings.ToValidUTF8(text[:most], "") + `..."`
	}
	return text
}

func refuse(code signalpb.Error_Code, format string, args ...any) *signalpb.Error {
	return &signalpb.Error{Code: code, Message: fmt.Sprintf(format, args...)}
}
