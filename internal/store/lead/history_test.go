package lead

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestAnOwnerGetsTheSnapshotAndTailFirst(t *testing.T) {
	s, w1, w2, _ := withRoom(t)
	for i, letter := range []byte("abcdef") {
		s.append(w1, 1, uint64(2+i), bytes.Repeat([]byte{letter}, historyPage/2))
		s.commit(fmt.Sprint("w1: ack r@", 2+i))
	}
	snapshot := &clusterpb.Snapshot{Room: "r", Epoch: 1, Position: 6, State: []byte("state"), KeepFrom: 2}
	s.term.Handle(w1, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: snapshot}})
	s.commit()

	reload := func(from *Peer, epoch uint64) {
		s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Reload{Reload: &clusterpb.Reload{Room: "r", Epoch: epoch}}})
	}
	reload(w1, 1)
	s.sent("w1: assign r w1/1 CAUSE_CREATED, 1 records, history from 2")

	read := func(from *Peer, before uint64, want ...string) {
		t.Helper()
		s.term.Handle(from, &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReadHistory{ReadHistory: &clusterpb.ReadHistory{Room: "r", Epoch: 1, Before: before}}})
		s.term.Bulk.SendNext()
		s.sent(want...)
	}
	read(w1, 7, "w1: history from 5: d e, oldest false")
	read(w1, 5, "w1: history from 3: b c, oldest false")
	read(w1, 3, "w1: history from 2: a, oldest true")
	read(w1, 1, "w1: history from 1:, oldest true")

	// Others, and positions past the end, get nothing.
	reload(w2, 1)
	reload(w1, 2)
	read(w2, 7)
	read(w1, 9)
}

func TestARepeatedRequestForHistoryIsAnsweredOnce(t *testing.T) {
	s, w1, _, _ := withRoom(t)
	s.append(w1, 1, 2, []byte("a"))
	s.commit("w1: ack r@2")
	for range 5 {
		s.term.Handle(w1, &clusterpb.ToStore{Kind: &clusterpb.ToStore_ReadHistory{ReadHistory: &clusterpb.ReadHistory{Room: "r", Epoch: 1, Before: 1}}})
	}
	for range 5 {
		s.term.Bulk.SendNext()
	}
	s.sent("w1: history from 1:, oldest true")
}
