package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/token"
)

// meetingLog is an app's record of when meetings start and end, kept by the documented rule.
type meetingLog struct {
	mu     sync.Mutex
	lastID string
	events []string
}

func (l *meetingLog) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var body struct {
		Events []struct {
			ID, Type string
			Event    struct{ Ended struct{ Reason string } }
		}
	}
	_ = json.NewDecoder(r.Body).Decode(&body)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range body.Events {
		if e.ID > l.lastID && strings.HasPrefix(e.Type, "room.") {
			l.events = append(l.events, strings.TrimSpace(e.Type+" "+e.Event.Ended.Reason))
		}
		l.lastID = max(l.lastID, e.ID)
	}
}

func (l *meetingLog) is(want ...string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Equal(l.events, want) {
		return fmt.Errorf("the app was told %q, not %q", l.events, want)
	}
	return nil
}

// The one copy that is left may lack index ceilings that were in use. So the room
// goes on with what the app decided, but in a new meeting and under new keys.
func TestRoomOutlivesAMajorityOfDisks(t *testing.T) {
	t.Parallel()
	recovered := func(c *call, lost []*cluster.Process) {
		for { // It refuses for as long as the survivor still leads.
			err := c.Recover(c.context(), 0, "--gone", lost[0].Name+","+lost[1].Name)
			if err == nil {
				return
			}
			if !strings.Contains(err.Error(), "nothing to recover") {
				c.t.Fatal(err)
			}
		}
	}
	emptied := func(c *call, lost []*cluster.Process) {
		for _, p := range lost {
			c.check(errors.Join(p.EmptyDisk(), p.Restart(c.context())))
		}
		recovered(c, lost)
	}
	for name, fault := range map[string]struct {
		mend      func(*call, []*cluster.Process)
		ownerDies bool
	}{"two empty disks": {emptied, false}, "two nodes gone, and the owner": {recovered, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var app meetingLog
			endpoint := httptest.NewServer(&app)
			t.Cleanup(endpoint.Close)
			secret := filepath.Join(t.TempDir(), "secret")
			if err := os.WriteFile(secret, []byte("sixteen characters or more"), 0o600); err != nil {
				t.Fatal(err)
			}
			c := &call{clustertest.Start(t, cluster.Config{StoreNodes: 3, Gateways: 1, Workers: 2, Loops: 1, Args: map[cluster.Role][]string{
				cluster.Worker: {"--webhook-url", endpoint.URL, "--webhook-secret-file", secret},
			}}), t}

			var evesToken string
			ada := c.join("ada", func(cfg *client.Config, claims *token.Claims) { claims.Grants.Moderate, cfg.OnEvent = true, nil })
			eve := c.join("eve", func(cfg *client.Config, claims *token.Claims) {
				var err error
				evesToken, err = c.Token(*claims)
				c.check(err)
				cfg.Token = evesToken
			})
			ada.must(ada.SetMetadata("budget=1000"))
			ada.must(ada.Remove(eve.Session().Participant))
			c.await(func() error { return app.is("room.started") })
			before := ada.Session()

			shard, err := c.Inspect(c.context(), 0)
			c.check(err)
			lost := slices.DeleteFunc(c.Processes(cluster.Store), func(p *cluster.Process) bool { return p.Name == shard.GetLeader() })
			for _, p := range lost {
				c.check(p.Kill())
				<-p.Exited()
			}
			if fault.ownerDies {
				c.check(ada.owner().Kill())
			}
			fault.mend(c, lost)

			c.await(func() error {
				if now := ada.Session(); now.Epoch>>32 <= before.Epoch>>32 || ada.Stats().Rejoins == 0 {
					return fmt.Errorf("ada has not joined again in a new era: %+v", now)
				}
				return nil
			})
			c.check(ada.WaitMedia(c.context()))
			if roster := ada.Roster(); roster.GetMetadata() != "budget=1000" || len(roster.GetParticipants()) != 1 {
				t.Errorf("the room went on as %v", roster)
			}
			if c.invite("eve", func(cfg *client.Config, _ *token.Claims) { cfg.Token = evesToken }).Join(c.context()) == nil {
				t.Error("eve was removed, and is back with the same token")
			}
			c.awaitWithin(recovery, func() error { return app.is("room.started", "room.ended REASON_STORE_RESET", "room.started") })
			c.pair(func(_ *client.Config, claims *token.Claims) { claims.Identity += " again" })
		})
	}
}
