package room

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/media/speaker"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// ProblemAttribute is the attribute that says why viewers cannot play an unsignalled participant's video.
const ProblemAttribute = "lantern.problem"

// Unsignalled reports whether a participant's client can be told nothing after its first Route.
func Unsignalled(m *logpb.Member) bool { return m.GetCredentials().GetTransport().GetUnsignalled() }

// HasGatewayDTLS reports whether a participant's DTLS ends in a gateway, so that she cannot stay without that one.
func HasGatewayDTLS(m *logpb.Member) bool { return m.GetCredentials().GetTransport().GetGatewayDtls() }

// NoRelay refuses a client that could reach no successor of its worker. No other refusal of a join has its code.
func NoRelay() *signalpb.Error {
	return refuse(signalpb.Error_CODE_NOT_FOUND, "WHIP and WHEP need a relay, and this cluster has none: run `lantern relay`, and name it to the workers")
}

// MayPublish reports whether grants allow sending from a source.
func MayPublish(g *signalpb.Grants, source signalpb.Source) bool { return mayUnmute(g, source) == nil }

// checkStandardClient refuses such a client's transport if it is invalid.
func checkStandardClient(t *signalpb.Transport) *signalpb.Error {
	switch slots, identity := t.GetTalkerSlots(), t.GetView().GetIdentity(); {
	case slots > 1 && slots != speaker.TalkerSlots:
		return refuse(signalpb.Error_CODE_INVALID, "a transport has 0, 1 or %d talker slots", speaker.TalkerSlots)
	case len(identity) > MaxIdentity:
		return refuse(signalpb.Error_CODE_INVALID, "%v", tooLong("the identity to be shown", len(identity), MaxIdentity))
	}
	return nil
}

// judgeOffer decides what an unsignalled client has come for, since it can be refused nothing once it has joined.
// It returns the entries that publish its tracks, straight after that of its join.
func (s *State) judgeOffer(admission *clusterpb.Admission, grants *signalpb.Grants) (entries []*logpb.Entry, refusal *signalpb.Error) {
	transport := admission.GetTransport()
	switch {
	case !transport.GetUnsignalled() && len(admission.Tracks) > 0:
		return nil, refuse(signalpb.Error_CODE_INVALID, "only an unsignalled transport can bring tracks with its join")
	case transport.GetUnsignalled() && transport.View != nil && !grants.GetSubscribe():
		return nil, needs(false, "subscribe")
	}
	for i, track := range admission.Tracks {
		if refusal := cmp.Or(mayUnmute(grants, track.GetSource()), s.checkNewTrack(track, transport, admission.Tracks[:i])); refusal != nil {
			return nil, refusal
		}
		track = proto.CloneOf(track)
		track.Participant, track.Id, track.Viewers = s.lastID+1, s.lastID+2+uint32(i), nil
		entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Actor: track.Participant, Kind: &signalpb.Event_Published{Published: track}}})
	}
	return entries, nil
}

// ReportProblem returns the entry that shows everybody what is wrong with a participant's
// video, since its own client cannot be told. It returns nil if there is nothing to add.
func (s *State) ReportProblem(id uint32, problem string) *logpb.Entry {
	m, values := s.members[id], map[string]string{ProblemAttribute: problem}
	if !Unsignalled(m) || m.Participant.Attributes[ProblemAttribute] == problem || CheckAttributes(merged(m.Participant.Attributes, values)) != nil {
		return nil
	}
	// As the participant's own doing it ends with her session. What the admin API sets would carry over to the next.
	return &logpb.Entry{Event: &signalpb.Event{Actor: id, Kind: &signalpb.Event_Attributes{Attributes: &signalpb.Attributes{Participant: id, Values: values}}}}
}

// extend adds to a transport's numbering, since a standard client numbers a kind of media only when it first offers some.
// What has a number keeps it, so no packet that is on its way changes its meaning.
func (d decision) extend(more *signalpb.Transport) *signalpb.Error {
	if !HasGatewayDTLS(d.actor) {
		return refuse(signalpb.Error_CODE_INVALID, "only a transport whose DTLS ends in a gateway can be extended")
	}
	transport := proto.CloneOf(d.actor.Credentials.Transport)
	offered := numbering(more)
	for i, number := range numbering(transport) {
		*number = cmp.Or(*number, *offered[i])
	}
	refusal := d.reconnect(transport)
	if refusal == nil {
		d.entry.Event.GetReconnected().Extended = true
	}
	return refusal
}

func numbering(t *signalpb.Transport) []*uint32 {
	return []*uint32{
		&t.OpusPayloadType, &t.RedPayloadType, &t.Vp8PayloadType, &t.Vp8RtxPayloadType, &t.H264PayloadType, &t.H264RtxPayloadType,
		&t.Vp9PayloadType, &t.Vp9RtxPayloadType, &t.Av1PayloadType, &t.Av1RtxPayloadType,
		&t.MidExtension, &t.RidExtension, &t.RepairedRidExtension, &t.AudioLevelExtension, &t.TransportSequenceExtension, &t.OrientationExtension,
	}
}

// mayReceive reports whether a participant may subscribe, as far as that depends on the one whom she receives for.
func (s *State) mayReceive(m *logpb.Member) bool {
	principal := m.GetCredentials().GetTransport().GetReceivesFor()
	isSecondConnection := principal != 0 && HasGatewayDTLS(m) && Hidden(m.Participant)
	return !isSecondConnection || s.members[principal].GetCredentials().GetGrants().GetSubscribe()
}

// owedByReceivers returns the entries that make second connections follow their participants' departures and
// grants. Their gateways do that too, but a removal must hold even if the gateway is frozen.
func (s *State) owedByReceivers() (entries []*logpb.Entry) {
	if s.hidden == 0 {
		return nil
	}
	var barred []uint32
	for id, m := range s.members {
		if !s.mayReceive(m) {
			barred = append(barred, id)
		}
	}
	slices.Sort(barred)
	for _, id := range barred {
		m := s.members[id]
		if s.members[m.Credentials.Transport.ReceivesFor] == nil {
			entries = append(entries, s.Dismiss(id, signalpb.Leave_REASON_LEFT))
			continue
		}
		for _, sub := range m.Subscriptions {
			entries = append(entries, &logpb.Entry{Event: &signalpb.Event{Actor: id, Kind: &signalpb.Event_Subscribed{Subscribed: &signalpb.Subscription{Slot: sub.Slot}}}})
		}
	}
	return entries
}
