package rtc

import (
	"maps"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// profile changes the participant's own name, metadata and attributes.
type profile struct {
	*participantSession
	changes *queue
	// open has the updates that the room has yet to decide.
	open []*livekitpb.UpdateSelf
}

func (p *profile) update(m *livekitpb.UpdateSelf) {
	answer := func(code livekitpb.Outcome_Code, message string) {
		p.tellOutcome(&livekitpb.Outcome{Request: m.GetRequest(), Code: code, Message: message})
	}
	if !model.Permission(p.self).GetCanUpdateMetadata() {
		answer(livekitpb.Outcome_CODE_FORBIDDEN, "this needs the grant canUpdateOwnMetadata")
		return
	}
	values, err := model.Attributes(m.GetName(), m.GetMetadata(), m.GetAttributes())
	if err != nil {
		answer(livekitpb.Outcome_CODE_FORBIDDEN, err.Error())
		return
	}
	if err := room.CheckAttributes(values); err != nil {
		answer(livekitpb.Outcome_CODE_LIMIT, err.Error())
		return
	}
	p.open = append(p.open, m)
	p.changes.add(func() *signalpb.Change {
		// Clients repeat what they do not change, and the room would refuse that if the app's server has set it.
		changed := maps.Clone(values)
		maps.DeleteFunc(changed, func(key, value string) bool {
			present := p.self.GetAttributes()[key]
			return value == present || key == model.NameKey && present == "" && value == p.self.GetName()
		})
		return &signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: changed}}}
	}, func(_ *signalpb.Event, why *signalpb.Error) {
		p.open = p.open[1:]
		switch why.GetCode() {
		case signalpb.Error_CODE_UNSPECIFIED:
			p.post(func() { answer(livekitpb.Outcome_CODE_OK, "") }) // That is after the news of the change.
		case signalpb.Error_CODE_LIMIT:
			answer(livekitpb.Outcome_CODE_LIMIT, why.GetMessage())
		default:
			answer(livekitpb.Outcome_CODE_FORBIDDEN, why.GetMessage())
		}
	})
}
