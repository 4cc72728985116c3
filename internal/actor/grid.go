package actor

import (
	"math/rand/v2"
	"time"
)

// slot keeps processes apart by whole steps. So a store node is woken ten times a second for many workers'
// heartbeats together, and not once for each. Only that saving is lost if machines' clocks disagree.
const slot = 100 * time.Millisecond

// phase is where in each second the process's periodic work falls.
var phase time.Duration

// Stagger keeps the process's periodic work out of step with other processes'. Call it before any goroutine starts.
func Stagger() { phase = rand.N(time.Second).Truncate(slot) }

// UntilNext returns how long it is until the next multiple of a period. Work that waits so shares its wake-up
// with all other work that is due then, and waking a thread costs an idle process more than the work does.
func UntilNext(period time.Duration) time.Duration {
	return period - (time.Duration(time.Now().UnixNano())+phase)%period
}
