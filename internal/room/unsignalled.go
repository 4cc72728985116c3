package room

import (
	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// standardClientsVersion is the first room version whose workers can all serve clients that speak WHIP or WHEP.
const standardClientsVersion = 4

// ProblemAttribute is the attribute that says why viewers cannot play an unsignalled participant's video.
const ProblemAttribute = "lantern.problem"

// Unsignalled reports whether a participant's client can be told nothing after its first Route.
func Unsignalled(m *logpb.Member) bool { return m.GetCredentials().GetTransport().GetUnsignalled() }

// MayPublish reports whether grants allow sending from a source.
func MayPublish(g *signalpb.Grants, source signalpb.Source) bool { return mayUnmute(g, source) == nil }

// checkStandardClient refuses such a client's transport if it is invalid, or if some worker that may take the room over would misread it.
func (s *State) checkStandardClient(t *signalpb.Transport) *signalpb.Error {
	switch slots, identity := t.GetTalkerSlots(), t.GetView().GetIdentity(); {
	case slots > 1 && slots != speaker.TalkerSlots:
		return refuse(signalpb.Error_CODE_INVALID, "a transport has 0, 1 or %d talker slots", speaker.TalkerSlots)
	case len(identity) > MaxIdentity:
		return refuse(signalpb.Error_CODE_INVALID, "%v", tooLong("the identity to be shown", len(identity), MaxIdentity))
	case s.Version() < standardClientsVersion && (t.Unsignalled || t.DtlsPassive || t.TalkerSlots != nil || t.View != nil): //mutant:standard-clients
		return refuse(signalpb.Error_CODE_INVALID, "WHIP and WHEP need the cluster's upgrade to be finished")
	}
	return nil
}

// ReportProblem returns the entry that shows everybody what is wrong with a participant's
// video, since its own client cannot be told. It returns nil if there is nothing to add.
func (s *State) ReportProblem(id uint32, problem string) *logpb.Entry {
	m, values := s.members[id], map[string]string{ProblemAttribute: problem}
	if !Unsignalled(m) || m.Participant.Attributes[ProblemAttribute] == problem || checkAttributes(merged(m.Participant.Attributes, values)) != nil {
		return nil
	}
	// As the participant's own doing it ends with her stay. What the admin API sets would carry over to the next.
	return &logpb.Entry{Event: &signalpb.Event{Actor: id, Kind: &signalpb.Event_Attributes{Attributes: &signalpb.Attributes{Participant: id, Values: values}}}}
}
