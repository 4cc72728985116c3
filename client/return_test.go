package client

import (
	"context"
	"errors"
	"testing"
	"time"
)

// Bug 4920. She has no standby, and her worker has gone. Of her 2 s, an ICE restart and a keyframe need the last quarter.
// The back-off is random, so the test plays 300.
func TestAClientWithNoMediaReachesAGatewaySoonAfterItsReturn(t *testing.T) {
	var longest time.Duration
	for i := range 300 {
		var back time.Time
		inCall(t, func(r *rig) {
			first := r.conn()
			r.step(func(time.Duration) { back = time.Now().Add(7*time.Second + time.Duration(i)*10*time.Millisecond) })
			r.stall()
			_ = first.Close()
			time.Sleep(time.Until(back))
			longest = max(longest, r.until(func() bool { return r.conn() != first }))
		}, func(cfg *Config) {
			dial := cfg.Dial
			cfg.Dial = func(ctx context.Context, url string) (Conn, error) {
				if time.Now().Before(back) {
					return nil, errors.New("connection refused")
				}
				return dial(ctx, url)
			}
		})
	}
	if longest > 1500*time.Millisecond {
		t.Errorf("the last of 300 clients reached it after %v", longest)
	}
}
