package joining

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// departures lists people who have left the meeting, oldest first, so that leaving
// and coming back sheds nothing that the app's server has decided.
type departures []*logpb.Former

// RecordOf returns what would still hold for a member once she had left.
func RecordOf(m *logpb.Member) *logpb.Former {
	f := &logpb.Former{
		Identity: m.Participant.GetIdentity(), IssuedUs: m.Credentials.GetIssuedUs(), ExpiresUs: m.Credentials.GetExpiresUs(),
		AdminAttributes: map[string]string{}, AdminSetUs: m.AdminSetUs, Override: m.Override, Rulings: m.Rulings,
		Pass: m.Credentials.GetPass(), RejoinedAs: m.RejoinedAs,
	}
	for _, key := range m.AdminKeys {
		if m.Rulings[key] == nil {
			f.AdminAttributes[key] = m.Participant.Attributes[key]
		}
	}
	return f
}

// SignedGrants returns those of the token in a record, or nil if they are forgotten.
func SignedGrants(f *logpb.Former) *signalpb.Grants { return cmp.Or(f.Override.GetSigned(), f.Grants) }

// outsider reports whether a member is in only because no policy holds for those who are hidden.
func outsider(m *logpb.Member) bool {
	return m.Participant.GetGrants().GetHidden() && !m.Credentials.GetAdmitted() //mutant:outsider
}

// insider reports whether a record, which may be nil, takes its identity past a lock and the waiting room.
func insider(f *logpb.Former) bool {
	return f != nil && !f.Removed && (!f.Outsider || shown(f.Override))
}

// shown reports whether an override has brought a hidden participant on stage, which admits her.
func shown(o *logpb.Override) bool {
	return o.GetSigned().GetHidden() && o.Change != nil && o.Change.Hidden != nil && !*o.Change.Hidden
}

// ApplyDeparture returns the new record of a member who is leaving, for the caller to complete.
func (e *Entrance) ApplyDeparture(m *logpb.Member) *logpb.Former {
	added := e.placed(RecordOf(m), m)
	if e.tracksIdentities() {
		e.noteStayExit(m)
		added.Outsider = outsider(m)
		if m.Override == nil {
			added.Grants = m.Credentials.GetGrants()
		}
	}
	e.remember(added)
	return added
}

func (e *Entrance) remember(added *logpb.Former) {
	excess := max(0, len(e.recent)+1-rememberedDepartures)
	for _, departed := range e.recent[:excess] { // A log that an earlier release lowered can have several too many.
		departed = proto.CloneOf(departed)
		departed.Grants = nil
		e.archive.add(departed)
	}
	e.recent = append(e.recent[excess:], added)
}

// ApplyOverride takes a change of the grants of an identity that is not in the room.
func (e *Entrance) ApplyOverride(identity string, override *logpb.Override) {
	if e.Departed(identity) == nil {
		e.remember(&logpb.Former{Identity: identity, Outsider: true})
	}
	e.amend(identity, func(departed *logpb.Former) *logpb.Former {
		departed = proto.CloneOf(departed)
		departed.Override, departed.Grants = override, nil
		return departed
	})
	e.overridePass(identity, override)
}

// amend replaces the record of an identity, if it has one.
func (e *Entrance) amend(identity string, change func(*logpb.Former) *logpb.Former) {
	if i := e.recent.index(identity); i >= 0 {
		e.recent[i] = change(e.recent[i])
	} else if departed := e.archive.take(identity); departed != nil {
		e.archive.add(change(departed))
	}
}

func (f *departures) index(identity string) int {
	return slices.IndexFunc(*f, func(departed *logpb.Former) bool { return departed.Identity == identity })
}

// find returns nil if the identity is not listed.
func (f *departures) find(identity string) *logpb.Former {
	if i := f.index(identity); i >= 0 {
		return (*f)[i]
	}
	return nil
}

// Departed returns what holds for an identity that has left the meeting, or else nil.
func (e *Entrance) Departed(identity string) *logpb.Former {
	if departed := e.recent.find(identity); departed != nil {
		return departed
	}
	return e.archive.find(identity)
}

// takeDeparted is Departed for an identity that is back.
func (e *Entrance) takeDeparted(identity string) *logpb.Former {
	i := e.recent.index(identity)
	if i < 0 {
		return e.archive.take(identity)
	}
	departed := e.recent[i]
	e.recent = slices.Delete(e.recent, i, i+1)
	return departed
}

// LastSession returns what holds for an identity that is in the meeting or has been, or else nil.
func (e *Entrance) LastSession(identity string) *logpb.Former {
	if m := e.present.Identified(identity); m != nil {
		session := RecordOf(m)
		session.Outsider, session.Grants, session.Continues = outsider(m), m.Credentials.GetGrants(), m.Credentials.GetContinues()
		return session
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

func (e *Entrance) away(secret []byte) *logpb.Former {
	if departed := e.Suspended(HashSecret(secret)); departed.GetTimedOut() != 0 && !e.meetings.Ended() {
		return departed
	}
	return nil
}

// MayForget reports whether a meeting that has given out some ids can have forgotten a hidden participant.
func MayForget(ids uint32) bool { return ids > rememberedDepartures }

// RecentlyDeparted is Departed for the last to leave.
func (e *Entrance) RecentlyDeparted(identity string) *logpb.Former { return e.recent.find(identity) }

// DecidedAbout returns at least the departed participants about whom the app or a moderator has decided something.
func (e *Entrance) DecidedAbout() []*logpb.Former { return slices.Concat(e.recent, e.archive.sorted()) }
