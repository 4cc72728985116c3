package member

import (
	"slices"
	"testing"
)

func TestCleanRestartWithANodeDown(t *testing.T) {
	t.Parallel()
	s := startStore(t, 3)
	era, down, up := s.era(), s.nodes[0], s.nodes[1:]
	s.appendBatches(20, 100)
	s.outrunMemory()
	defer s.keepWriting()()
	kill(down)
	for _, n := range slices.Concat(up, up) {
		s.write(5)
		stopCleanly(n)
		start(n)
		s.checkWhole(era, up...)
	}
	start(down)
	s.checkWhole(era, s.nodes...)
}

// A and B commit while C is down. If B's old disk were let back, it and C would be a quorum without those writes.
func TestReceiptIsGoodOnlyOnceAndOnlyForItsDisk(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*testNode){"after a crash": func(n *testNode) { kill(n) }, "after a clean stop": stopCleanly} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startStore(t, 3)
			era, down, n, keeper := s.era(), s.nodes[0], s.nodes[1], s.nodes[2]
			kill(down)
			stopCleanly(n)
			old := n.saveDisk()
			start(n)
			s.checkWhole(era, n, keeper)
			s.write(20)

			stop(n)
			n.setDisk(old)
			start(n)
			s.checkHalted(n)
			start(down)
			s.checkWhole(era, s.nodes...)
		})
	}
}
