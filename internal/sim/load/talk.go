package load

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// panel is how many seats have a microphone: all in a meeting, a few in a webinar.
	panel = 32
	// A turn to talk lasts a few seconds.
	shortestTurn, longestTurn = 2 * time.Second, 6 * time.Second
	// Each further talker is a little quieter, in -dBov, so that the loudest are well defined.
	loudestLevel, levelStep, quietestLevel = 20, 3, 50
	// The packets of a quiet room vary this much.
	noiseLevel, noiseSpread = 62, 6
)

func (r *room) microphones() int {
	if r.plan.Talkers == 0 || r.silent {
		return 0
	}
	return min(max(panel, 2*r.plan.Talkers), r.plan.Readers)
}

func (p *person) plugInMicrophone() {
	if p.seat < p.room.microphones() {
		p.microphone = p.newCapture(signalpb.Source_SOURCE_MICROPHONE)
		p.microphone.publish()
	}
}

// listener picks a microphone that could take a turn, if there is one.
func (r *room) listener() *capture {
	p := pick(r.seats[:min(len(r.seats), r.microphones())], r.random, func(p *person) bool {
		return p != nil && !p.leaving && p.microphone != nil && p.microphone.source != nil && !slices.Contains(r.floor, p.microphone)
	})
	if p == nil {
		return nil
	}
	return p.microphone
}

// passTurn gives a place on the floor to a listener, if there is one.
func (r *room) passTurn(place int) {
	next := r.listener()
	if next == nil {
		return
	}
	if r.floor[place] != nil {
		r.floor[place].stop()
	}
	r.floor[place] = next
	next.start(uint8(min(loudestLevel+levelStep*place, quietestLevel)))
}

func (r *room) fillFloor() {
	for place, talker := range r.floor {
		if talker == nil {
			r.passTurn(place)
		}
	}
}

func (r *room) yieldFloor(c *capture) {
	if place := slices.Index(r.floor, c); c != nil && place >= 0 {
		c.stop()
		r.floor[place] = nil
		r.passTurn(place)
	} else if c != nil && c.source != nil && c.open() {
		c.stop()
	}
}

// takeTurns changes a place's talker from time to time in measured time.
func (r *room) takeTurns(place int, due time.Duration) {
	if !r.g.record.Measured().Contains(due) {
		return
	}
	r.after(due-r.g.now(), func() {
		r.passTurn(place)
		r.takeTurns(place, due+between(shortestTurn, longestTurn, r.random))
	})
}
