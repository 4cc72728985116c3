package roomclock

import (
	"testing"
	"time"
)

const epoch = 1e9 * time.Second

func TestAClockStaysWithItsShardsThroughADayOfDrift(t *testing.T) {
	for _, ppm := range []int64{-400, -20, 0, 20, 400} {
		var c Clock
		c.Start(0, epoch)
		for now := time.Second; now < 24*time.Hour; now += time.Second {
			shard := epoch + now + time.Duration(now.Milliseconds()*ppm)
			if apart := c.At(now) - shard; apart.Abs() > tolerance+time.Millisecond {
				t.Fatalf("at %d ppm it is %v ahead after %v", ppm, apart, now)
			}
			c.Steer(now, shard)
		}
	}
}

func TestAClockFollowsAStepWithoutOne(t *testing.T) {
	const every = 100 * time.Millisecond
	for _, step := range []time.Duration{-time.Second, time.Second} {
		var c Clock
		c.Start(0, epoch)
		now, last := every, epoch
		for ; now < time.Hour; now += every {
			c.Steer(now, epoch+now+step)
			if slewed := c.At(now) - last - every; slewed.Abs() > every/slewDivisor {
				t.Fatalf("after a step of %v it gains %v in %v", step, slewed, every)
			}
			last = c.At(now)
		}
		if apart := c.At(now) - (epoch + now + step); apart != 0 {
			t.Errorf("an hour after a step of %v it is %v ahead", step, apart)
		}
	}
}
