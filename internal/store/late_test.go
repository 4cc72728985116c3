package store

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// The test is a gateway whose copies of calls were held up on their way.
func TestALateCopyOfACallDoesNothing(t *testing.T) {
	t.Parallel()
	s, _ := startLocal(t, 1, 0)
	s.populate(1, 1)
	cfg := s.config(credentials.Gateway, nil)
	conn := must(link.Dial(t.Context(), cfg.Shards[0][0], cfg.TLS))
	defer conn.Close()
	conn.SetReadDeadline(time.Now().Add(time.Minute))
	next := func(wanted func(*clusterpb.FromStore) bool) *clusterpb.FromStore {
		for {
			m := &clusterpb.FromStore{}
			check(conn.Receive(m))
			if wanted(m) {
				return m
			}
		}
	}
	conn.Send(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Hello{Hello: &clusterpb.Hello{Version: version.Current, Gateway: "g", Shards: 1}}})
	beat := next(func(m *clusterpb.FromStore) bool { return m.GetLeaderHeartbeat() != nil }).GetLeaderHeartbeat()
	term, past, future := beat.GetTerm(), beat.GetTimeUs()-1, beat.GetTimeUs()+time.Hour.Microseconds()

	for i, c := range []struct {
		room    string
		attempt *clusterpb.Attempt
		made    bool
	}{
		{"in-time", &clusterpb.Attempt{Sender: 1, Route: 2, Term: term, ExpiresUs: future}, true},
		{"overtaken", &clusterpb.Attempt{Sender: 1, Route: 1, Term: term, ExpiresUs: future}, false},
		{"another-sender", &clusterpb.Attempt{Sender: 2, Route: 1, Term: term, ExpiresUs: future}, true},
		{"earlier-term", &clusterpb.Attempt{Sender: 3, Route: 1, Term: term - 1, ExpiresUs: future}, false},
		{"expired", &clusterpb.Attempt{Sender: 1, Route: 2, Term: term, ExpiresUs: past}, false},
		{"older-build", nil, true},
	} {
		create, look := locate(c.room, true), locate(c.room, false)
		create.Call, create.Attempt, look.Call = uint64(2*i+1), c.attempt, uint64(2*i+2)
		conn.Send(create)
		conn.Send(look)
		reply := next(func(m *clusterpb.FromStore) bool { return m.GetReply().GetCall() == look.GetCall() }).GetReply()
		if made := reply.GetClaim() != nil; made != c.made {
			t.Errorf("%s: the room was made: %t", c.room, made)
		}
	}
}
