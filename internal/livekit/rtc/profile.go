package rtc

import (
	"maps"
	"slices"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// profile changes the participant's own name, metadata and attributes.
type profile struct {
	*participantSession
	changes *queue
	// open has the updates that the room has yet to decide, in order. Every description of the call has them.
	open waitingUpdates
	// fencing says that an earlier gateway's requests may yet commit. It has left the first inherited of open, and none is asked for meanwhile.
	fencing   bool
	inherited int
	// foldedFrom is how many undecided updates the inherited ones stand for, or 0 if they are as she has sent them.
	foldedFrom int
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
	open := p.open.with(m)
	if sizeOf(open.folded()) > maxFolded {
		p.answer(m, livekitpb.Outcome_CODE_LIMIT, "too many changes of different attributes are waiting for the room")
		return
	}
	p.open, p.unsaved = open, true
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

func (p *profile) restore(state *livekitpb.Call) {
	for _, m := range state.Updates {
		p.open = p.open.with(m)
	}
	p.inherited, p.foldedFrom, p.fencing = len(p.open), int(state.FoldedUpdates), true
}

// describe returns the open updates, which a token has folded if they are large. It then also returns how many they stand for.
func (p *profile) describe(whole bool) (updates []*livekitpb.UpdateSelf, foldedFrom uint32) {
	count, asked := len(p.open), p.open.asked()
	if p.foldedFrom > 0 {
		count += p.foldedFrom - p.inherited
	} else if whole || sizeOf(asked) <= maxUnfolded {
		return asked, 0
	}
	return p.open.folded(), uint32(count)
}

// note strikes off the inherited updates that an event from after their description decides. Those before its own have been
// refused. If none is its own, she has made it after them all, and its token has not reached her.
func (p *profile) note(event *signalpb.Event) {
	if event.GetAttributes() == nil || event.GetActor() != p.self.GetId() {
		return
	}
	if p.foldedFrom > 0 {
		p.noteFolded()
		return
	}
	for p.inherited > 0 {
		m := p.open[0].asked
		p.open, p.inherited = p.open[1:], p.inherited-1
		if asksFor(m, event.GetAttributes().GetValues()) {
			p.post(func() { p.answer(m, livekitpb.Outcome_CODE_OK, "") })
			return
		}
	}
}

// noteFolded can only count, since an event may be that of an update which was folded away. Until
// all have committed, all are asked for again. That changes nothing twice, since they hold only last values.
func (p *profile) noteFolded() {
	p.foldedFrom--
	if p.foldedFrom == 0 {
		p.open, p.inherited = p.open[p.inherited:], 0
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
	open := p.open.asked()
	if p.foldedFrom > 0 && p.inherited > 1 {
		// A value that was folded away may have made space for the next. If the room takes all at once, the single updates change nothing more.
		open = slices.Insert(open, 0, merged(open[:p.inherited]))
	}
	p.open, p.inherited, p.foldedFrom, p.fencing = nil, 0, 0, false
	for _, m := range open {
		p.update(m)
	}
}
