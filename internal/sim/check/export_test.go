package check

import "time"

// StopWithoutClosing leaves the run as it is while Stop closes another room.
func (r *Run) StopWithoutClosing(now time.Duration) { r.stop.Store(int64(now)) }
