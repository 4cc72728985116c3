package lead

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// recorderSilence is how long after its last call a recorder stops holding up an upgrade.
const recorderSilence = 5 * time.Second

// noteRecorder takes a gateway's word. A recorder that has been upgraded in place stops counting at once.
func (t *Term) noteRecorder(name string, upgraded bool) {
	if upgraded {
		delete(t.olderRecorders, name)
	} else {
		t.olderRecorders[name] = t.now
	}
}

// olderServers adds the recorders to those that the leader knows by their links.
func (t *Term) olderServers(described *clusterpb.Shard) []string {
	maps.DeleteFunc(t.olderRecorders, func(_ string, heard time.Time) bool {
		return t.now.Sub(heard) > recorderSilence || t.table.Header().Upgraded()
	})
	return append(described.GetOlder(), slices.Sorted(maps.Keys(t.olderRecorders))...)
}

// finishUpgrade commits the shard to this build's version, or says why it cannot.
func (t *Term) finishUpgrade() error {
	header := &t.pendingBatch.Header
	if header.Upgraded() {
		return nil
	}
	if older := t.olderServers(t.cfg.Describe()); len(older) > 0 {
		return fmt.Errorf("these have yet to be upgraded: %s", strings.Join(older, ", "))
	}
	header.Upgrade()
	return nil
}
