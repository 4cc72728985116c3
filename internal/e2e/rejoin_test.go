package e2e

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// leash is a client's way to the gateways, which a test can take away.
type leash struct {
	cut  atomic.Bool
	conn atomic.Pointer[client.Conn]
}

func (l *leash) hold(cfg *client.Config, _ *token.Claims) {
	cfg.Dial = func(ctx context.Context, url string) (client.Conn, error) {
		if l.cut.Load() {
			return nil, errors.New("offline")
		}
		conn, err := client.DialWebSocket(ctx, url, nil)
		if err == nil { // A dial fails when another gateway has answered first.
			l.conn.Store(&conn)
		}
		return conn, err
	}
}

func TestNeitherARequestNorSomebodyRemovedCrossesIntoANewEra(t *testing.T) {
	c := startCallIn(t, cluster.Config{Gateways: 1, Workers: 1})
	var offline leash
	bob, eve, chair := c.join("bob"), c.join("eve", offline.hold), c.join("chair", moderator)
	offline.cut.Store(true)
	c.check((*offline.conn.Load()).Close())
	chair.must(chair.Remove(eve.Session().Participant))

	// The next meeting numbers its log from the start.
	for _, p := range []*person{bob, chair} {
		p.sees("eve go", func(e *signalpb.Event) bool { return e.GetLeft() != nil })
		p.mu.Lock()
		p.events = nil
		p.mu.Unlock()
	}
	stale, late := bob.Session().Participant, make(chan *client.Request, 1)
	chair.mu.Lock()
	chair.onMessage = func(m *signalpb.ServerMessage) {
		if m.GetClosed().GetCode() == signalpb.Error_CODE_REJOIN {
			chair.onMessage = nil
			late <- chair.Remove(stale)
		}
	}
	chair.mu.Unlock()

	store := c.Process("s1")
	c.check(store.Kill())
	c.check(store.EmptyDisk())
	c.check(store.Restart(c.context()))
	c.check(c.Init(c.context(), 0))
	c.check(store.Ready(c.context()))
	wantCode(t, receive(t, late).Wait(c.context()), signalpb.Error_CODE_REJOIN)

	offline.cut.Store(false)
	c.awaitWithin(recovery, func() error {
		if eve.Err() == nil {
			return fmt.Errorf("eve's call goes on, as %+v", eve.Session())
		}
		if present := bob.Roster().Participants; len(present) != 2 {
			return fmt.Errorf("the next meeting has %v", present)
		}
		return nil
	})
}
