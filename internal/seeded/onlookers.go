package seeded

import (
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// lapseOfOnlookers draws something that a hidden viewer does, or somebody who stops waiting for her join, or any other lapse.
func (v *venue) lapseOfOnlookers() {
	w := v.w
	if v.meeting == nil || w.chance(0.4) {
		v.lapseAtTheDoor()
		return
	}
	stranger := fmt.Sprint("stranger", len(v.callers))
	switch identity := pick(w, pick(w, identities...), stranger); w.random.IntN(4) {
	case 0:
		v.watch(identity)
	case 1: // She looks in, and then comes to the door.
		viewer := v.watch(identity)
		w.Run(time.Second)
		if w.chance(0.7) {
			viewer.submit(changeOf(`leave {}`))
		}
		w.after(w.delay(), nil, func() { v.call(identity, w.chance(0.5), 0) })
	case 2:
		if w.chance(0.3) {
			w.Store.Depose(10*ms + w.upTo(3*time.Second))
		}
		c := v.call(identity, w.chance(0.3), pick(w, 0, w.delay()))
		w.after(w.upTo(pick(w, 20*ms, 300*ms, 3*time.Second)), nil, c.withdraw)
		if c.guest {
			w.after(w.upTo(3*time.Second), nil, func() { v.command("", fmt.Sprintf(`admit {identity: %q}`, identity)) })
		}
	case 3: // A guest's token expires while she is away for long enough to be dropped from the list.
		v.tokenValidities = []time.Duration{2 * time.Second}
		guest := v.call(identity, true, 0)
		v.tokenValidities = nil
		w.after(time.Second, nil, func() { guest.sleep(w.upTo(2 * joining.JoinMemory)) })
	}
}

// watch is call for a hidden viewer.
func (v *venue) watch(identity string) *caller {
	v.w.Seen["hidden viewers"]++
	return v.place(&caller{identity: identity, hidden: true})
}

// withdraw gives up a join that has had no answer. What the old connection holds may still arrive.
func (c *caller) withdraw() {
	if c.participation == nil && c.sent && !c.released && !c.over {
		c.v.w.tell("%s gives its join up", c.name)
		c.withdrawn = true
		c.conn.giveUp()
	}
}

// withdrew takes the end of a withdrawal that has found no session. No copy of the join may get in after that.
func (c *caller) withdrew(why *signalpb.Error) {
	own := c.v.participations[joinKey(joining.HashSecret(c.secret))]
	c.v.w.Require(own == nil || own.until != 0 || c.v.undated, "P1", "the join of %s is in the room, and its withdrawal is told %v", c.name, why)
	c.v.w.Seen["joins that were withdrawn"]++
	c.join.refused = c.v.w.Now
	c.end(why.Message)
}
