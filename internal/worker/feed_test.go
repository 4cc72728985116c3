//go:build !race

package worker

import (
	"fmt"
	"testing"
)

func TestACrowdsNewsMayWaitExceptOnItsWayToTheActor(t *testing.T) {
	atDesk(t, func(d *desk) {
		waitsFor := func(s *deskSession) int {
			before := d.w.seen["messages that may wait"]
			s.ask(`message {}`)
			return d.w.seen["messages that may wait"] - before
		}
		ada := d.join(d.pass("ada"))
		clear(d.links) // The others come through another gateway.
		d.join(d.pass("bob"))
		expect(t, "gateways whose copy may wait in a small room", waitsFor(ada), 0)
		for i := range crowd {
			d.join(d.pass(fmt.Sprint(i)))
		}
		expect(t, "the same in a crowd", waitsFor(ada), 1)
	})
}
