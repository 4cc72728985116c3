package rtc

import (
	"maps"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// maxTokenUpdates is in bytes. Proxies limit the size of a request, and so of a token.
const maxTokenUpdates = 2 << 10

// profile changes the participant's own name, metadata and attributes.
type profile struct {
	*participantSession
	changes *queue
	// open has the updates that the room has yet to decide, in order. Every description of the call has them.
	open []*livekitpb.UpdateSelf
	// fencing says that an earlier gateway's requests may yet commit. It has left the first inherited of open, and none is asked for meanwhile.
	fencing   bool
	inherited int
}

func (p *profile) answer(m *livekitpb.UpdateSelf, code livekitpb.Outcome_Code, message string) {
	p.tellOutcome(&livekitpb.Outcome{Request: m.GetRequest(), Code: code, Message: message})
}

func valuesOf(m *livekitpb.UpdateSelf) (map[string]string, error) {
	return model.Attributes(m.GetName(), m.GetMetadata(), m.GetAttributes())
}

func (p *profile) update(m *livekitpb.UpdateSelf) {
	if !model.Permission(p.self).GetCanUpdateMetadata() {
		p.answer(m, livekitpb.Outcome_CODE_FORBIDDEN, "this needs the grant canUpdateOwnMetadata")
		return
	}
	values, err := valuesOf(m)
	if err != nil {
		p.answer(m, livekitpb.Outcome_CODE_FORBIDDEN, err.Error())
		return
	}
	if err := room.CheckAttributes(values); err != nil {
		p.answer(m, livekitpb.Outcome_CODE_LIMIT, err.Error())
		return
	}
	p.open, p.unsaved = append(p.open, m), true
	if !p.fencing {
		p.ask(m, values)
	} else if len(p.open) > maxQueued {
		p.end(overwhelmed)
	}
}

func (p *profile) ask(m *livekitpb.UpdateSelf, values map[string]string) {
	p.changes.add(func() *signalpb.Change {
		// Clients repeat what they do not change, and the room would refuse that if the app's server has set it.
		changed := maps.Clone(values)
		maps.DeleteFunc(changed, func(key, value string) bool {
			present := p.self.GetAttributes()[key]
			return value == present || key == model.NameKey && present == "" && value == p.self.GetName()
		})
		return &signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: changed}}}
	}, func(_ *signalpb.Event, why *signalpb.Error) {
		p.open, p.unsaved = p.open[1:], true
		switch why.GetCode() {
		case signalpb.Error_CODE_UNSPECIFIED:
			p.post(func() { p.answer(m, livekitpb.Outcome_CODE_OK, "") }) // That is after the news of the change.
		case signalpb.Error_CODE_LIMIT:
			p.answer(m, livekitpb.Outcome_CODE_LIMIT, why.GetMessage())
		default:
			p.answer(m, livekitpb.Outcome_CODE_FORBIDDEN, why.GetMessage())
		}
	})
}

// describe returns the open updates, or for a token the first of them that fit.
func (p *profile) describe(whole bool) []*livekitpb.UpdateSelf {
	size := 0
	for i := range p.open {
		size += proto.Size(&livekitpb.Call{Updates: p.open[i : i+1]})
		if size > maxTokenUpdates && !whole {
			return p.open[:i]
		}
	}
	return p.open
}

func (p *profile) restore(open []*livekitpb.UpdateSelf) {
	p.open, p.inherited, p.fencing = open, len(open), true
}

// note strikes off the inherited updates that an event from after their description decides. Those before its own have been
// refused. If none is its own, she has made it after them all, and its token has not reached her.
func (p *profile) note(event *signalpb.Event) {
	if event.GetAttributes() == nil || event.GetActor() != p.self.GetId() {
		return
	}
	for p.inherited > 0 {
		m := p.open[0]
		p.open, p.inherited = p.open[1:], p.inherited-1
		if asksFor(m, event.GetAttributes().GetValues()) {
			p.post(func() { p.answer(m, livekitpb.Outcome_CODE_OK, "") })
			return
		}
	}
}

func asksFor(m *livekitpb.UpdateSelf, changed map[string]string) bool {
	values, _ := valuesOf(m) // A gateway has checked it.
	for key, value := range changed {
		if asked, found := values[key]; !found || asked != value {
			return false
		}
	}
	return true
}

// fenced follows the last commit that an earlier gateway can have caused.
func (p *profile) fenced() {
	open := p.open
	p.open, p.inherited, p.fencing = nil, 0, false
	for _, m := range open {
		p.update(m)
	}
}
