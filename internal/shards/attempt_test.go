package shards

import (
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestEachCopyOfAChangeSaysItsRouteAndWhenItLapses(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		direct, other := s.accept(0), s.accept(1)
		leaderHeartbeat(direct, 1)
		s.expect("leader")
		result := make(chan *clusterpb.Reply, 1)
		go func() {
			reply, _ := s.Call(t.Context(), 0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Drain{Drain: &clusterpb.Drain{Cordon: "w"}}})
			result <- reply
		}()
		first := s.receive(direct)
		leaderHeartbeat(other, 2)
		second := s.receive(other).GetAttempt()
		if a := first.GetAttempt(); a.GetTerm() != 1 || second.GetTerm() != 2 || second.GetRoute() <= a.GetRoute() || second.GetSender() != a.GetSender() {
			t.Fatalf("the copies are marked %v and %v", a, second)
		}

		answer := func(failure clusterpb.Reply_Failure) {
			other.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Reply{Reply: &clusterpb.Reply{Call: first.GetCall(), Failure: failure}}})
		}
		answer(clusterpb.Reply_FAILURE_EXPIRED)
		if left := s.receive(other).GetAttempt().GetExpiresUs() - s.Time(0).Microseconds(); left <= firstLifetime.Microseconds() {
			t.Errorf("the copy after one that expired has %d µs", left)
		}
		answer(clusterpb.Reply_FAILURE_UNSPECIFIED)
		if reply := <-result; reply == nil || reply.GetFailure() != clusterpb.Reply_FAILURE_UNSPECIFIED {
			t.Errorf("the caller got %v", reply)
		}
	})
}
