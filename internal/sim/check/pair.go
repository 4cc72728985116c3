package check

import (
	"net/netip"
	"time"

	"github.com/lanternwork/lantern/internal/media/ice"
)

// pairLapse is how long a standby's pair is taken to last after its last check.
const pairLapse = ice.KeepAlive + 3*time.Second

// pair is a time in which a worker kept checking a participant, from its first check to its last. The zero one is none.
type pair Span

func (c pair) heldAt(at time.Duration) bool {
	return c != pair{} && Span{c.From, c.To + pairLapse}.Contains(at)
}

// Checked records that the client was handed a worker's ICE check that nominated nothing, as a standby's do.
func (p *Participant) Checked(worker netip.AddrPort, now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	checks := p.pairs[worker]
	if !checks.heldAt(now) {
		checks.From = now
	}
	checks.To = now
	put(&p.pairs, worker, checks)
}
