package store

import "testing"

// Their flags name two nodes of five, and both fail.
func TestWorkersAndGatewaysFindNodesThatTheirFlagsLack(t *testing.T) {
	t.Parallel()
	inVirtualTime(t, 5, func(t *testing.T, s *virtualShard) {
		term, known := s.inspect().GetTerm(), []*localNode{s.leader(), s.followers()[0]}
		s.dialOnly(known[0].cfg.Listen, known[1].cfg.Listen)
		workers := s.populate(2, 4)
		defer keepChanging(t.Context(), workers...)()
		for range 5 {
			s.awaitProgress(workers...)
		}
		crash(known...)
		s.await("a leader that no flag names", func() bool { return s.inspect().GetTerm() > term })
		s.awaitProgress(workers...)
		s.checkAcknowledged(workers...)
		s.checkNoRoomMoved()
	})
}
