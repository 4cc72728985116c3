package plane

import (
	"os"
	"strconv"
	"time"
)

func env(n string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(n), 64); err == nil {
		return v
	}
	return d
}

var (
	holdLimit    = time.Duration(env("X_HOLD", 3.25) * 1e6)
	helpAfter    = time.Duration(env("X_HELP", 2) * 1e6)
	pollingShare = env("X_SHARE", 0.7)
	rounds       = env("X_ROUNDS", 0) > 0
	videoHold    = time.Duration(env("X_VIDEO", 0) * 1e6)
)
