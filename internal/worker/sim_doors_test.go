package worker

import (
	"fmt"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// lapseAtTheDoor draws a change of policy, or any other lapse.
func (v *venue) lapseAtTheDoor() {
	w := v.w
	if v.someone() == nil {
		v.arrival()
		return
	}
	shut := pick(w, "locked: true", "waiting_room: true", fmt.Sprint("max_participants: ", 1+w.random.IntN(3)))
	const open = "policy {locked: false waiting_room: false max_participants: 0}"
	switch w.random.IntN(5) {
	case 0:
		v.command("", fmt.Sprintf("policy {%s}", shut))
	case 1: // A join's repeat meets the policy, which is lifted before its first try comes.
		v.command("", fmt.Sprintf("policy {%s}", shut))
		late := w.delay()
		v.call(pick(w, identities...), false, late)
		w.after(w.upTo(late), nil, func() { v.command("", open) })
	case 2:
		v.command("", pick(w, open, fmt.Sprintf("admit {identity: %q deny: %v}", pick(w, identities...), w.chance(0.3))))
	default:
		v.lapse()
	}
}

// checkDoor holds a join at a position to the meeting's policy, by the checker's own reading of docs/api.md.
func (v *venue) checkDoor(m *venueMeeting, s *stay, position uint64) {
	var present uint32
	var last *stay
	for _, other := range m.stays {
		if other.until == 0 {
			present++
		}
		if other.identity == s.identity && (last == nil || other.from > last.from) {
			last = other
		}
	}
	known := m.admitted[s.identity] || last != nil && last.left != signalpb.Leave_REASON_REMOVED
	seated := m.admitted[s.identity] || last != nil && last.left == signalpb.Leave_REASON_REPLACED && last.until+1 == position
	most := m.policy.GetMaxParticipants()
	v.w.require(known || !m.policy.GetLocked() && !m.policy.GetWaitingRoom(), "P1", "%s walks in past {%v}", s.identity, m.policy)
	v.w.require(seated || most == 0 || present < most, "P1", "%s gets in beside %d others, past {%v}", s.identity, present, m.policy)
}
