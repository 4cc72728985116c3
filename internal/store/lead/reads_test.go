package lead

import (
	"runtime"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Every room waits while a round runs.
func TestARoundCopiesNoLogThatIsRead(t *testing.T) {
	const size, readers = 200 << 10, 40
	s, w1, _, gateway := withRoom(t)
	s.append(w1, 1, 2, make([]byte, size))
	s.commit("w1: ack r@2")
	s.commit()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for call := range uint64(readers) {
		s.term.Handle(gateway, &clusterpb.ToStore{Call: call + 1, Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{Room: "r", WithSnapshot: true}}})
	}
	s.commit()
	runtime.ReadMemStats(&after)
	if taken, queued := after.TotalAlloc-before.TotalAlloc, s.term.Bulk.Size(); taken >= size || queued < readers*size {
		t.Errorf("the round took %d bytes, and left %d to be sent apart from it", taken, queued)
	}
}
