package ops

import (
	"fmt"
	"sync/atomic"
	"time"
)

// StuckAfter is how long a loop may go without progress before its process is not ready.
const StuckAfter = 2 * time.Second

// Progress lets a readiness check see that a loop is stuck. Its zero value
// stands for a loop that is not running. It is safe for concurrent use.
type Progress struct{ last atomic.Pointer[time.Time] }

// Mark records that the loop has come round. Call it at least once a second.
func (p *Progress) Mark() { p.last.Store(new(time.Now())) }

// Stop records that the loop has ended on purpose.
func (p *Progress) Stop() { p.last.Store(nil) }

// Check returns an error, which names the loop, if that is running and stuck.
func (p *Progress) Check(loop string) error {
	if last := p.last.Load(); last != nil && time.Since(*last) > StuckAfter {
		return fmt.Errorf("%s has made no progress for %v", loop, time.Since(*last).Round(time.Second))
	}
	return nil
}
