package shards

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// keepAlive plays a node that says the same for a time.
func keepAlive(conn *link.Conn, state *clusterpb.NodeState, span time.Duration) {
	for range span / (250 * time.Millisecond) {
		conn.Send(&clusterpb.FromStore{Node: state})
		time.Sleep(250 * time.Millisecond)
	}
}

func (s *script) expectHealth(want Health) {
	s.Helper()
	synctest.Wait()
	if got := s.Health(0); got != want || s.Available(0) != (want >= Slow) {
		s.Fatalf("the shard is %v, not %v", got, want)
	}
}

func (s *script) call(ctx context.Context) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := s.Call(ctx, 0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Read{Read: &clusterpb.Read{}}})
		result <- err
	}()
	return result
}

func TestOnlyTheNodesWordEndsAQuorum(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		leader, follower := s.accept(0), s.accept(1)
		leaderHeartbeat(leader, 1)
		s.expectHealth(Prompt)
		result := s.call(t.Context())

		keepAlive(follower, &clusterpb.NodeState{HasQuorum: true}, 10*time.Second)
		s.expectHealth(Slow)
		if len(result) > 0 {
			t.Fatalf("a slow call ended with %v", <-result)
		}
		keepAlive(follower, &clusterpb.NodeState{}, 250*time.Millisecond)
		s.expectHealth(NoQuorum)
		if len(result) == 0 || !errors.Is(<-result, ErrNoQuorum) {
			t.Fatal("the call was not refused for the quorum")
		}
		keepAlive(follower, &clusterpb.NodeState{HasQuorum: true}, 250*time.Millisecond)
		time.Sleep(500 * time.Millisecond)
		s.expectHealth(Unreachable)
		if !errors.Is(<-s.call(t.Context()), ErrUnreachable) {
			t.Fatal("silence was not told from a lost quorum")
		}
	})
}

func TestAFollowerIsAskedOftenOnlyWhileTheLeaderIsOverdue(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		leader, follower := s.accept(0), s.accept(1)
		var asks atomic.Int32
		go func() {
			for m := new(clusterpb.ToStore); follower.Receive(m) == nil && m.GetAsk(); asks.Add(1) {
				follower.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{HasQuorum: true}})
			}
		}()
		for range 50 {
			leaderHeartbeat(leader, 1)
			time.Sleep(200 * time.Millisecond)
		}
		if asked := asks.Load(); asked > 10 || len(s.links[1]) > 0 {
			t.Errorf("in 10 s the follower was asked %d times, and dialled %d times", asked, len(s.links[1]))
		}
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			if !s.Available(0) {
				t.Fatal("the follower's word lapsed")
			}
		}
		s.expectHealth(Slow)
	})
}

func TestAFollowerCarriesTheLinkOnlyWhileTheLeaderCommitsUnheard(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		leader, follower := s.accept(0), s.accept(1)
		leaderHeartbeat(leader, 1)
		s.expect("leader")
		keepAlive(follower, &clusterpb.NodeState{HasQuorum: true, FollowedUs: 100_000}, time.Second)
		if len(s.links[1]) > 0 {
			t.Fatal("a leader that has stopped committing was sought")
		}

		// A process that wakes may read the follower's word first.
		follower.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{HasQuorum: true, FollowedUs: 1_000_000}})
		time.Sleep(10 * time.Millisecond)
		leaderHeartbeat(leader, 1)
		time.Sleep(500 * time.Millisecond)
		if len(s.links[1]) > 0 {
			t.Fatal("a leader that was only unread was sought")
		}

		keepAlive(follower, &clusterpb.NodeState{HasQuorum: true, FollowedUs: 1_000_000}, 250*time.Millisecond)
		carried := make(chan *link.Conn)
		go link.ServeConn(t.Context(), s.accept(1).Stream(), s.serverTLS, func(conn *link.Conn) {
			carried <- conn
			for conn.Receive(&clusterpb.ToStore{}) == nil {
				conn.Send(&clusterpb.FromStore{})
			}
		})
		tunnel := <-carried
		time.Sleep(time.Millisecond)
		leaderHeartbeat(tunnel, 1)
		say(tunnel, "carried")
		s.expect("leader", "carried")

		leaderHeartbeat(leader, 1)
		s.expect("leader")
		<-tunnel.Done()
	})
}

func TestALeaderIsSoughtThoughTheOneBeforeItStillAnswers(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		// The link is busy while its node follows another, and again once that node leads.
		former, follower := s.accept(0), s.accept(1)
		chatter := func(followedUs int64) {
			for range 5 {
				former.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{HasQuorum: true, FollowedUs: followedUs}})
				follower.Send(&clusterpb.FromStore{})
				time.Sleep(200 * time.Millisecond)
			}
		}
		leaderHeartbeat(former, 1)
		chatter(100_000)
		leaderHeartbeat(former, 2)
		chatter(0)
		follower.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{HasQuorum: true, FollowedUs: 1_000_000}})
		time.Sleep(time.Millisecond)
		chatter(0)
		if len(s.links[0])+len(s.links[1]) > 0 {
			t.Fatal("a leader that answers was sought")
		}
		chatter(1_000_000)
		if len(s.links[0]) == 0 {
			t.Error("the new leader is not sought")
		}
	})
}

func TestALeaderIsSoughtThoughTheOneBeforeItAnswersWithoutAQuorum(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		former, follower := s.accept(0), s.accept(1)
		leaderHeartbeat(former, 1)
		for range 5 {
			former.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "a"}})
			follower.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{HasQuorum: true, FollowedUs: 1_000_000}})
			time.Sleep(200 * time.Millisecond)
		}
		if len(s.links[1]) == 0 {
			t.Error("the new leader is not sought")
		}
	})
}

func TestARefusedSetHoldsNoLinkUntilItIsAccepted(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		willing := s.accept(0)
		go discard(willing)
		(<-s.links[1]).Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_Refusal{Refusal: "shard 1 of 2"}, RefusesProcess: true})
		<-willing.Done()
		if err := <-s.call(t.Context()); !errors.Is(err, ErrRefused) || !errors.Is(err, ErrUnavailable) || !strings.Contains(err.Error(), "shard 1 of 2") {
			t.Errorf("a call got %v", err)
		}
		again := s.accept(0)
		synctest.Wait()
		if s.Refusal() == nil {
			t.Error("a mere link ended the refusal")
		}
		leaderHeartbeat(again, 1)
		s.expect("leader")
		if s.Refusal() != nil {
			t.Error(s.Refusal())
		}
	})
}

func TestAShardIsUsedOnceAllAgreeOrItKnowsTheLayout(t *testing.T) {
	s := &Set{cfg: Config{Shards: make([][]string, 3), Hello: &clusterpb.Hello{}}}
	s.shards.Store(&[]*shard{newShard(s, 0, 0, nil), newShard(s, 1, 0, nil), newShard(s, 2, 0, nil)})
	s.list.Store(&logpb.ShardList{Version: 1, Shards: make([]*logpb.ShardList_Shard, 3)})
	l := &layout{set: s}
	l.reset(func() {})
	accept := func(shard int, of uint32) bool {
		return l.accept(s.shard(shard), nil, &clusterpb.LeaderHeartbeat{Shards: of})
	}
	if accept(0, 0) || !accept(1, 3) || accept(0, 2) {
		t.Error("only the shard that made rooms as one of three may be used while the third is down")
	}
	if !accept(2, 0) || !accept(0, 0) {
		t.Error("all have agreed")
	}
}

func TestAReplyComesInPartsFromOneLeader(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		old, next := s.accept(0), s.accept(1)
		leaderHeartbeat(old, 1)
		result := s.call(t.Context())
		id := s.receive(old).GetCall()
		part := func(conn *link.Conn, offset uint32, data ...byte) {
			conn.Send(&clusterpb.FromStore{Kind: &clusterpb.FromStore_ReplyPart{ReplyPart: &clusterpb.ReplyPart{Call: id, Offset: offset, Size: 2, Data: data}}})
			synctest.Wait()
		}
		part(old, 0, 0xff)
		leaderHeartbeat(next, 2)
		part(next, 0, 1<<3)
		part(old, 1, 0xff)
		part(next, 1, byte(id))
		if err := <-result; err != nil {
			t.Fatal(err)
		}

		s.receive(next)
		ctx, cancel := context.WithCancel(t.Context())
		s.call(ctx)
		id = s.receive(next).GetCall()
		cancel()
		if m := s.receive(next); m.GetCancel() == nil || m.GetCall() != id {
			t.Errorf("the leader was sent %v", m)
		}
	})
}
