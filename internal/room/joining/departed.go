package joining

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/slice"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A room keeps each identity's last session, so that leaving and coming back sheds nothing that the app's server has decided.

// departedSize stands for the other fields of the record that a decision keeps alive.
const departedSize = 64

// Subject is a member or a departed participant.
type Subject interface {
	GetAttributeOverrides() map[string]*logpb.AttributeOverride
	GetOverride() *logpb.Override
	GetRejoinedAs() *signalpb.Participant
}

// DecidedSize is what the decisions about an identity take of a snapshot once it has left.
func DecidedSize(identity string, who Subject) int {
	if len(who.GetAttributeOverrides()) == 0 && who.GetOverride() == nil && who.GetRejoinedAs() == nil {
		return 0
	}
	return departedSize + proto.Size(&logpb.DepartedParticipant{Identity: identity, AttributeOverrides: who.GetAttributeOverrides(), Override: who.GetOverride(), RejoinedAs: who.GetRejoinedAs()})
}

// DepartedSize is the sum of DecidedSize over those who have left.
func (e *Entrance) DepartedSize() int { return e.people.decidedSize }

// hasDecisions reports whether a departed participant's next join depends on more than its having been there.
func hasDecisions(f *logpb.DepartedParticipant) bool {
	return f.Override != nil || f.RejoinedAs != nil || len(f.AdminAttributes)+len(f.AttributeOverrides)+len(f.Silenced) > 0
}

// awaySecret returns 0 unless only a time-out or a new era ended the session, which may be nil.
func awaySecret(f *logpb.DepartedParticipant) uint64 {
	return cmp.Or(f.GetTimedOut(), f.GetInterrupted())
}

func identityHash(identity string) uint64 { return HashStart(HashSecret([]byte(identity))) }

// RecordOf returns what would still hold for a member once she had left.
func RecordOf(m *logpb.Member) *logpb.DepartedParticipant {
	f := &logpb.DepartedParticipant{
		Identity: m.Participant.GetIdentity(), IssuedUs: m.Credentials.GetIssuedUs(), ExpiresUs: m.Credentials.GetExpiresUs(),
		AdminAttributes: map[string]string{}, AdminSetUs: m.AdminSetUs, Override: m.Override, AttributeOverrides: m.AttributeOverrides,
		TransferToken: m.Credentials.GetTransferToken(), RejoinedAs: m.RejoinedAs,
	}
	for _, key := range m.AdminKeys {
		if m.AttributeOverrides[key] == nil {
			f.AdminAttributes[key] = m.Participant.Attributes[key]
		}
	}
	return f
}

// SignedGrants returns those of the token in a record, or nil if they are forgotten.
func SignedGrants(f *logpb.DepartedParticipant) *signalpb.Grants {
	return cmp.Or(f.Override.GetSigned(), f.Grants)
}

// outsider reports whether a member is in only because no policy holds for those who are hidden.
func outsider(m *logpb.Member) bool {
	return m.Participant.GetGrants().GetHidden() && !m.Credentials.GetAdmitted() //mutant:outsider
}

// insider reports whether a record, which may be nil, takes its identity past a lock and the waiting room.
func insider(f *logpb.DepartedParticipant) bool {
	admitted := !f.GetOutsider() || shown(f.Override)
	return f != nil && !f.Removed && admitted
}

// shown reports whether an override has brought a hidden participant on stage, which admits her.
func shown(o *logpb.Override) bool {
	setsHidden := o.GetChange() != nil && o.Change.Hidden != nil
	return o.GetSigned().GetHidden() && setsHidden && !*o.Change.Hidden
}

// Departure returns the record of a member's session as it would end now, for the caller to complete.
func (e *Entrance) Departure(m *logpb.Member) *logpb.DepartedParticipant {
	f, held := RecordOf(m), m.Credentials
	f.MeetingId, f.Participant, f.Outsider, f.DatesJoins = uint64(e.meetings.MeetingID()), m.Participant.GetId(), outsider(m), held.GetDatesJoins()
	f.Continues, f.ContinuesMeetingId, f.MayContinue, f.Unanswered = held.GetContinues(), held.GetContinuesMeetingId(), held.GetAskedUs() == 0, unanswered(m)
	if m.Override == nil {
		f.Grants = held.GetGrants()
	}
	return f
}

// ApplyDeparture takes a member who leaves, and the record of her session.
func (e *Entrance) ApplyDeparture(m *logpb.Member, session *logpb.DepartedParticipant) {
	if !e.tracksIdentities() {
		session.Outsider, session.Grants = false, nil
	} else if !m.Participant.GetGrants().GetHidden() {
		exit := &logpb.Exit{Identity: session.Identity, Participant: session.Participant, WantedUs: m.Credentials.GetWantedUs()}
		e.exits = slice.Newest(append(e.exits, exit), rememberedDepartures)
	}
	e.people.change(session.Identity, func(r *record) { r.last, r.archived = session, false })
}

// DepartedIdentity returns the identity that had an id in one of the last visible sessions to end, or else "".
// A moderator decides about somebody whom her page shows, who may by then have left, or be back under a new id.
func (e *Entrance) DepartedIdentity(id uint32) string {
	if i := slices.IndexFunc(e.exits, func(exit *logpb.Exit) bool { return exit.Participant == id }); i >= 0 {
		return e.exits[i].Identity
	}
	return ""
}

// ApplyOverride takes a change of the grants of an identity that is not in the room. She may not have been handed her transfer token yet.
func (e *Entrance) ApplyOverride(identity string, override *logpb.Override) {
	r := e.recall(identity)
	r.last, r.transferToken = cmp.Or(proto.CloneOf(r.last), &logpb.DepartedParticipant{Identity: identity, Outsider: true}), proto.CloneOf(r.transferToken)
	r.last.Override, r.last.Grants = override, nil
	if r.transferToken != nil {
		r.transferToken.TransferToken.Decided.Override = override
	}
	e.people.put(r)
}

// recall returns an identity's record for a change, with its last session even if only the fact of that was kept.
func (e *Entrance) recall(identity string) record {
	r := e.people.of(identity)
	if last := e.Departed(identity); last != r.last {
		r.last, r.archived = last, true
		e.people.attended = slice.Without(e.people.attended, identityHash(identity))
	}
	return r
}

// Departed returns what holds for an identity that has left the meeting, or else nil.
func (e *Entrance) Departed(identity string) *logpb.DepartedParticipant {
	last, attended := e.people.of(identity).last, e.people.attended
	if last == nil && len(attended) > 0 && slices.Contains(attended, identityHash(identity)) {
		// Its token may last for any time, and its session may follow any other.
		return &logpb.DepartedParticipant{Identity: identity, ExpiresUs: math.MaxInt64, MeetingId: math.MaxUint64}
	}
	return last
}

// HasBeenHere reports whether Departed has more of an identity than the record that its removal has made.
func (e *Entrance) HasBeenHere(identity string) bool {
	last := e.Departed(identity)
	onlyRemoved := last.GetRemoved() && last.Outsider && last.Participant == 0 && e.present.Version() >= version.LostRemovals
	return last != nil && !onlyRemoved
}

// LastSession returns what holds for an identity that is in the meeting or has been, or else nil.
func (e *Entrance) LastSession(identity string) *logpb.DepartedParticipant {
	if m := e.present.Identified(identity); m != nil {
		return e.Departure(m)
	}
	return e.Departed(identity)
}

// TimedOut reports whether a secret's holder is out of this meeting only for having
// been away, and nobody has joined under that identity since.
func (e *Entrance) TimedOut(secret []byte) bool {
	departed := e.away(secret)
	return departed != nil && !departed.Removed //mutant:removed-not-invited
}

// RemovedWhileAway reports whether a secret's holder timed out, and was then removed.
func (e *Entrance) RemovedWhileAway(secret []byte) bool { return e.away(secret).GetRemoved() }

func (e *Entrance) away(secret []byte) *logpb.DepartedParticipant {
	if departed := e.Suspended(HashSecret(secret)); departed.GetTimedOut() != 0 && !e.meetings.Ended() {
		return departed
	}
	return nil
}

// MayForget reports whether a meeting that has given out some ids can have forgotten a hidden participant.
func MayForget(ids uint32) bool { return ids > rememberedDepartures }

// RecentlyDeparted is Departed for the last to leave.
func (e *Entrance) RecentlyDeparted(identity string) *logpb.DepartedParticipant {
	if r := e.people.of(identity); !r.archived {
		return r.last
	}
	return nil
}
