package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/logpb"
)

// followRoute does what a client does with the SSRCs of a route.
func (p *peer) followRoute() {
	ssrcs, confirm := p.member.SSRCs()
	for i, ssrc := range ssrcs {
		if p.slotOf(ssrc) == nil {
			p.slots[index.FirstAudio+i] = inbound{}
		}
	}
	p.changedSSRCs = ssrcs
	if confirm {
		p.member.Confirm(ssrcs)
	}
}

// A standby reaches a viewer with no signalling, but only a route can tell her of the slots that changed SSRC at the crash.
// She would report all that came on those as lost, and miss their keyframes.
func TestSlotsThatChangeSSRCAtACrashWaitForALateRoute(t *testing.T) {
	for name, ssrcChange := range map[string]func(*logpb.Member){
		"every slot": func(m *logpb.Member) { m.Claims = index.Skip(m.Claims) },
		"two tiles": func(m *logpb.Member) {
			for _, slot := range m.Progress.Slots[index.FirstVideo:][:2] {
				slot.Media.Ceiling += 1 << 15
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCall(1)
			v := c.join(0)
			v.dropsUnnamed = true
			for slot := range videoSlots {
				v.watch(slot, c.join(0).publish(false, false), 0)
			}
			c.run(3 * time.Second)
			ssrcChange(v.logged)
			c.handOff(false)
			c.run(1100 * ms)
			v.followRoute()
			c.run(time.Second)
			if q := v.member.Quality(); q.Missed > 0 || q.Estimate > 0 || len(v.member.Paused()) > 0 {
				t.Errorf("a perfect link missed %d packets, is taken to carry %d bit/s, and has tracks %v paused", q.Missed, q.Estimate, v.member.Paused())
			}
			for slot, tile := range v.tiles() {
				if tile.usable < 20 {
					t.Errorf("tile %d had %d frames in the second after the route", slot, tile.usable)
				}
			}
		})
	}
}
