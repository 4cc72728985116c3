package worker

import (
	"context"
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
)

// advertiseCheck bounds the delay to a start where a worker cannot dial its own
// address, as behind some NATs. Gateways also check who answers them.
const advertiseCheck = 500 * time.Millisecond

// checkAdvertise refuses an address that another worker already has, as when a
// machine was cloned with its settings. It must run before this worker listens.
func checkAdvertise(ctx context.Context, cfg Config) error {
	if cfg.Advertise == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, advertiseCheck)
	defer cancel()
	other, err := link.Dial(ctx, cfg.Advertise, cfg.Credentials.ClientTLS(credentials.Worker))
	if err != nil {
		return nil //nolint:nilerr // No worker is there.
	}
	other.Close()
	return fmt.Errorf("--advertise %s leads to another worker that is running: give each its own address", cfg.Advertise)
}
