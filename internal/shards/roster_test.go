package shards

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestANodeIsLearntOnlyIfTheFlagsLackIt(t *testing.T) {
	play(t, func(t *testing.T, s *script) {
		listener, links := s.network.Listen(), make(chan *link.Conn, 10)
		go link.Serve(t.Context(), listener, s.serverTLS, func(conn *link.Conn) {
			links <- conn
			for conn.Receive(&clusterpb.ToStore{}) == nil {
				conn.Send(&clusterpb.FromStore{})
			}
		})
		tell := func(conn *link.Conn, name string, others ...*clusterpb.NodeAddress) {
			conn.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: name, Others: others}})
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		first, b := s.accept(0), &clusterpb.NodeAddress{Name: "b", Address: listener.Addr().String()}
		if tell(first, "a", b); len(links) > 0 {
			t.Fatal("the flags' second node may be b, under another address")
		}

		tell(first, "a", b, &clusterpb.NodeAddress{Name: "c"})
		learnt := <-links
		leaderHeartbeat(learnt, 1)
		s.expect("leader")

		// Two links to one leader would take turns with every heartbeat.
		tell(s.accept(1), "b")
		<-learnt.Done()
	})
}

func TestANodeIsFollowedToANewAddress(t *testing.T) {
	for name, heardBefore := range map[string]bool{"while this process ran": true, "before it started": false} {
		t.Run(name, func(t *testing.T) {
			play(t, func(t *testing.T, s *script) {
				listener, links := s.network.Listen(), make(chan *link.Conn, 10)
				go link.Serve(t.Context(), listener, s.serverTLS, func(conn *link.Conn) {
					links <- conn
					for conn.Receive(&clusterpb.ToStore{}) == nil {
						conn.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "b"}})
					}
				})
				if heardBefore {
					old := <-s.links[1]
					old.Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "b"}})
					time.Sleep(time.Millisecond)
					old.Close()
				}
				// The old address takes connections and says nothing. The news comes once, before any dial has failed.
				moved := &clusterpb.NodeAddress{Name: "b", Address: listener.Addr().String()}
				(<-s.links[0]).Send(&clusterpb.FromStore{Node: &clusterpb.NodeState{Name: "a", Others: []*clusterpb.NodeAddress{moved}}})
				select {
				case conn := <-links:
					synctest.Wait() // The hello is answered.
					leaderHeartbeat(conn, 1)
					s.expect("leader")
				case <-time.After(3 * time.Second):
					t.Fatal("the new address is never dialled")
				}
			})
		})
	}
}
