//go:build !race

package seeded

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/agents"
)

func TestDeclinedJobsKeepNoOtherFromBeingOffered(t *testing.T) {
	atDesk(t, func(d *desk) {
		const people = 40
		d.host()
		for n := range people {
			admission := d.admission(fmt.Sprint("p", n))
			admission.Transport.OpusPayloadType = 111
			d.join(admission).ask(`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "0" layers {}}`)
		}
		d.dispatch(dispatchOf("notes"))
		offered := map[string]bool{}
		for range 3 {
			for _, offer := range d.look("notes", agents.ForPublisher) {
				offered[offer.Subject.Identity] = true
			}
			d.w.Run(3 * time.Second)
		}
		expect(t, "the people whose jobs three looks have offered", len(offered), people)
	})
}
