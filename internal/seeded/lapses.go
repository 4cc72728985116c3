package seeded

import (
	"fmt"
	"slices"
	"time"
)

var identities = []string{"ada", "bob", "cy", "dee"}

// delay draws how long a message is held up, or a client sleeps: within a meeting, past a time-out, or past a log's end.
func (w *World) delay() time.Duration {
	return pick(w, 400*ms+w.upTo(2*time.Second), w.upTo(12*time.Second), 31*time.Second+w.upTo(8*time.Second), 35*time.Second+w.upTo(50*time.Second))
}

// someone draws a caller who has not ended, or nil.
func (v *venue) someone() *caller {
	if present := slices.DeleteFunc(slices.Clone(v.callers), func(c *caller) bool { return c.over }); len(present) > 0 {
		return pick(v.w, present...)
	}
	return nil
}

func (v *venue) announce() { v.command("", fmt.Sprintf(`message {topic: "notice %d"}`, len(v.orders))) }

// lapse draws one thing that people, their app or the network do.
func (v *venue) lapse() {
	w, c := v.w, v.someone()
	if c == nil || w.chance(0.15) {
		v.arrival()
		return
	}
	switch w.random.IntN(12) {
	case 0:
		c.holdUp(w.delay())
		c.chat()
	case 1:
		c.late = w.delay()
		c.conn.Close()
	case 2, 3:
		length := max(w.delay(), w.delay())
		c.chat()
		w.after(w.upTo(12*ms), nil, func() { c.sleep(length) })
		// The app acts on somebody who is away: at once, or just before she is back.
		w.after(pick(w, w.upTo(length), max(length-time.Second, 0)), nil, func() { v.moderate(c.identity) })
	case 4, 5:
		v.moderate(c.identity)
	case 6:
		v.command("", `end {}`)
		if w.chance(0.6) {
			w.after(w.upTo(30*ms), nil, v.arrival)
		}
	case 7:
		c.submit(changeOf(`leave {}`))
	case 8:
		w.holdUpALink()
		v.arrival()
		c.chat()
	case 9:
		if claim := v.claim(); claim != nil {
			sw := w.workerOf(claim.Owner)
			pick(w, sw.Kill, sw.Drain, sw.CutLinks)()
		}
	case 10:
		w.Store.Depose(10*ms + w.upTo(pick(w, 300*ms, 3*time.Second)))
	case 11:
		v.announce()
	}
}

func (v *venue) moderate(identity string) {
	v.command(identity, pick(v.w, `leave {}`, `leave {}`, `grants {message: false}`, `grants {message: true}`))
	v.announce()
}

// arrival has somebody call, often under an identity that is in use. The first try may be late, or its answer lost.
func (v *venue) arrival() {
	w := v.w
	if w.chance(0.15) {
		v.oversleep(w.delay())
		return
	}
	late := pick(w, 0, 0, w.delay())
	c := v.call(pick(w, identities...), w.chance(0.2), late)
	switch {
	case c.guest:
		w.after(w.delay(), nil, func() { v.command("", fmt.Sprintf(`admit {identity: %q deny: %v}`, c.identity, w.chance(0.2))) })
	case late == 0 && w.chance(0.7):
		c.conn.other.holdUp(time.Second, 500*ms)
		w.after(w.upTo(300*ms), nil, v.announce)
	}
}

// oversleep has somebody get in by a repeated join, and sleep through her meeting's end until the first try has come.
func (v *venue) oversleep(late time.Duration) {
	w, c := v.w, v.call(pick(v.w, identities...), false, late)
	w.Run(time.Second)
	c.sleep(late + w.upTo(2*time.Second))
	v.command("", `end {}`)
	for range 4 {
		w.after(late-w.upTo(900*ms), nil, v.announce)
	}
	w.Run(pick(w, 0, late, late))
}

// timeOut has somebody sleep beside another who stays, and the app act on her just before she is back.
func (v *venue) timeOut(length time.Duration) {
	v.call(identities[0], false, 0)
	c := v.call(identities[1], false, 0)
	v.w.Run(time.Second)
	c.sleep(length)
	v.w.Run(length - time.Second)
	v.moderate(c.identity)
}

// RandomMeetings plays the meetings of a seed under one name.
func RandomMeetings(seed uint64) *World { return playMeetings(seed, (*venue).lapse) }

func playMeetings(seed uint64, lapse func(*venue)) *World {
	return New(seed).playMeetings(seed, lapse)
}

func (w *World) playMeetings(seed uint64, lapse func(*venue)) *World {
	v := w.addVenue("venue")
	v.undated = seed%3 == 0
	for _, g := range w.Gateways {
		g.undated = v.undated
	}
	talking := true
	w.every(700*ms, nil, func() {
		if c := v.someone(); c != nil && talking && w.Now > c.sleeps {
			c.chat()
		}
	})
	w.Run(time.Second)
	// These take half a minute in which nothing else ends the meeting or keeps its log, which chance seldom leaves.
	switch long := 33*time.Second + w.upTo(20*time.Second); w.random.IntN(4) {
	case 0:
		v.oversleep(long)
	case 1:
		v.timeOut(long)
	}
	for lapses := 1 + w.random.IntN(pick(w, 2, 10, 40)); lapses > 0 && w.broken == ""; lapses-- {
		lapse(v)
		w.Run(w.upTo(pick(w, 20*ms, 500*ms, 3*time.Second, 8*time.Second)))
	}
	w.Run(87 * time.Second) // The longest delay.
	talking = false
	w.Run(10 * time.Second)
	for _, c := range v.callers {
		w.Require(c.settled(), "P1", "%s is left waiting", c.name)
	}
	return w
}
