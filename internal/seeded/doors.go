package seeded

import (
	"fmt"
	"slices"

	"github.com/lanternwork/lantern/internal/room/joining"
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

// checkDoor holds a join to the meeting's policy, by the checker's own reading of docs/api.md. Last is the identity's session before it, or nil.
func (v *venue) checkDoor(m *venueMeeting, s, last *participation) {
	var present uint32
	for _, other := range m.participations {
		if other.until == 0 && !other.caller.hidden {
			present++
		}
	}
	known := m.admitted[s.identity] || last != nil && !last.outsider && v.removed[s.identity] == last.lastRemoval
	if s.caller.hidden {
		s.outsider = !known
		return
	}
	putOutByAnEra := last != nil && last.meeting != m && last.until == 0
	seated := m.admitted[s.identity] || last.replacedAt(m, s.from) && !last.caller.hidden || putOutByAnEra
	most := m.policy.GetMaxParticipants()
	v.w.Require(known || !m.policy.GetLocked() && !m.policy.GetWaitingRoom(), "P1", "%s walks in past {%v}", s.identity, m.policy)
	v.w.Require(seated || most == 0 || present < most, "P1", "%s gets in beside %d others, past {%v}", s.identity, present, m.policy)
}

// checkToken lets a token outlast its expiry only for a join that a gateway had in time, or for a guest who waited with it.
func (v *venue) checkToken(join *askedJoin) {
	v.w.Require(join.timely || join.token.waited, "P1", "%s gets in with a token that had expired", join.identity)
	if v.w.Now > join.token.expires {
		v.w.Seen["joins that outlasted their token"]++
	}
}

// turnedAway takes the refusal of a join for good, which needs a reason.
func (c *caller) turnedAway(why *signalpb.Error) {
	v, w, join := c.v, c.v.w, c.join
	w.Seen["joins refused for good"]++
	own := v.participations[joinKey(joining.HashSecret(c.secret))]
	w.Require(own == nil || own.until != 0 || own.meeting.interrupted || c.toldToUpgrade(why), "P1", "the join of %s is in the room, and is told %v", c.name, why)
	if why.Code == signalpb.Error_CODE_GONE {
		w.Require(own != nil || c.overtaken() || v.haunted(c) || c.toldToUpgrade(why) || c.sleptThroughItsLoss(why), "P1", "%s is told %v, and nothing has come between", c.name, why)
		return
	}
	join.refused = w.Now
	c.checkBarred(why)
	if why.Code == signalpb.Error_CODE_UNAUTHENTICATED {
		w.Seen["joins refused for their token"]++
		m := join.waitedIn
		w.Require(w.Now > join.token.expires, "P1", "the token of %s is refused before it expires", c.name)
		stoppedWaiting := m == nil || m.ended || m.interrupted || m.dropped[c.identity] != 0 && w.Now-m.dropped[c.identity] > joining.JoinMemory
		w.Require(stoppedWaiting || v.lastParticipation(c.identity) != nil, "P1", "the token of %s expires while it waits", c.name)
	}
}

// overtaken reports a meeting's end, or another page's join, that may have come after what the caller's join is for.
func (c *caller) overtaken() bool {
	v, since := c.v, c.began
	if c.last != nil {
		since = c.last.at
	}
	if last := v.lastParticipation(c.identity); last != nil && last.caller != c && last.until == 0 && v.eraBegan > since {
		return true // The store has gone back to when another page of hers was in the meeting.
	}
	return slices.ContainsFunc(v.meetings, func(m *venueMeeting) bool { return m.over && m.endedAt > since }) ||
		slices.ContainsFunc(v.callers, func(other *caller) bool {
			return other != c && other.identity == c.identity && max(other.join.at, other.entered) > since-lateness
		})
}
