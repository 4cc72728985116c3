package lead

import (
	"fmt"
	"strings"
)

// finishUpgrade commits the shard to this build's version, or says why it cannot.
func (t *Term) finishUpgrade() error {
	header := &t.pendingBatch.Header
	if header.Upgraded() {
		return nil
	}
	if older := t.cfg.Describe().GetOlder(); len(older) > 0 {
		return fmt.Errorf("these have yet to be upgraded: %s", strings.Join(older, ", "))
	}
	header.Upgrade()
	return nil
}
