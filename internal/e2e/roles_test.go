package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

func granted(grants token.Grants) option {
	return func(_ *client.Config, claims *token.Claims) { claims.Grants = grants }
}

// latest holds what a callback brought last, as text.
type latest struct{ atomic.Value }

func (c *call) awaitText(l *latest, want string) {
	c.t.Helper()
	c.await(func() error {
		if got := l.Load(); got != want {
			return fmt.Errorf("the last word is %v, want %q", got, want)
		}
		return nil
	})
}

// rooms runs `lantern rooms`.
func (c *call) rooms(args ...string) string {
	c.t.Helper()
	flags := []string{"rooms", "--gateway", c.Processes(cluster.Gateway)[0].URL(), "--credentials", c.Credentials(credentials.Admin)}
	out, err := c.Command(append(flags, args...)...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("rooms %v: %s", args, out)
	}
	return string(out)
}

func TestAWaitingRoomAndALockHoldThroughHandoffs(t *testing.T) {
	c := startCall(t, 2)
	var guests latest
	host := c.join("host", granted(token.Grants{Moderate: true}), func(cfg *client.Config, _ *token.Claims) {
		cfg.OnGuests = func(list []*signalpb.Guest) {
			var names string
			for _, guest := range list {
				names += guest.Identity + ";"
			}
			guests.Store(names)
		}
	})
	c.rooms("policy", "standup", "waiting_room=true")
	knock := func(name string) <-chan error {
		waits, joined := make(chan struct{}), make(chan error, 1)
		guest, ctx := c.invite(name, func(cfg *client.Config, _ *token.Claims) { cfg.OnWaitingRoom = func() { close(waits) } }), c.context()
		go func() { joined <- guest.Join(ctx) }()
		receive(t, waits)
		return joined
	}
	ada, bob, eve := knock("ada"), knock("bob"), knock("eve")
	host.must(host.SetPolicy(&signalpb.Policy{Locked: new(true)}))
	for _, fault := range []func(*cluster.Process) error{kill, (*cluster.Process).Drain} {
		c.revive(host.handOff(fault))
		c.awaitText(&guests, "ada;bob;eve;")
	}
	if err := c.invite("late").Join(c.context()); !isForbidden(err) || len(host.Roster().Participants) != 1 {
		t.Errorf("a latecomer gets %v, and the roster is %v", err, host.Roster())
	}
	host.must(host.Admit("ada"))
	c.rooms("admit", "standup", "bob")
	c.rooms("deny", "standup", "eve")
	c.check(receive(t, ada))
	c.check(receive(t, bob))
	if err := receive(t, eve); !isForbidden(err) {
		t.Errorf("Eve gets %v", err)
	}
	c.awaitText(&guests, "")
}

func TestTheWorkerEnforcesGrantsThatChange(t *testing.T) {
	c := startCall(t, 2)
	p := c.pair()
	recorder := c.join("recorder", granted(token.Grants{Subscribe: true, Hidden: true}))
	recorder.plays(p.microphone, 0)
	silent := func(listener *person) {
		t.Helper()
		time.Sleep(300 * time.Millisecond) // for the packets that are on their way
		before := listener.framesPlayed()
		time.Sleep(500 * time.Millisecond)
		if listener.framesPlayed() != before {
			t.Errorf("%s still gets media", listener.name)
		}
	}
	c.rooms("grants", "standup", "bob", "subscribe=false")
	silent(p.bob)

	c.mustManage("PATCH", "/participants/ada/grants", `{"microphone": false}`)
	c.revive(p.ada.handOff(kill))
	// Her client sends again whatever the answer, as a hostile one would.
	if err := p.microphone.SetMuted(false).Wait(c.context()); !isForbidden(err) {
		t.Errorf("unmuting gives %v", err)
	}
	silent(recorder)
	silent(p.bob)

	c.mustManage("PATCH", "/participants/ada/grants", `{"microphone": true}`)
	c.mustManage("PATCH", "/participants/bob/grants", `{"subscribe": true}`)
	p.ada.must(p.microphone.SetMuted(false))
	p.bob.must(p.bob.Subscribe(0, p.camera.ID(), 0))
	p.flows()
	if people := p.bob.Roster().Participants; len(people) != 2 || !people[0].Grants.GetMicrophone() {
		t.Errorf("Bob's roster has %v", people)
	}
	for _, body := range []string{`{}`, `{"publish": null}`, `{"publish": "no"}`, `{"full_feed": true}`, `{"participant": 1, "publish": false}`} {
		if status, answer := c.manage("PATCH", "/participants/bob/grants", body); status != http.StatusBadRequest {
			t.Errorf("%s gets %d %s", body, status, answer)
		}
	}
}

func TestSupportCanTellWhatHappenedToSomebody(t *testing.T) {
	c := startCall(t, 1)
	var qualities latest
	p := c.pair(func(cfg *client.Config, claims *token.Claims) {
		if claims.Identity == "bob" {
			cfg.OnQualities = func(list []*signalpb.Quality) {
				level := signalpb.Quality_LEVEL_UNSPECIFIED
				if i := slices.IndexFunc(list, func(q *signalpb.Quality) bool { return q.Participant == 1 }); i >= 0 {
					level = list[i].Level
				}
				qualities.Store(level.String())
			}
		}
	})
	blocked := c.invite("blocked")
	blocked.wire.filter(nil, dropping(func(datagram) bool { return true }))
	c.check(blocked.Join(c.context()))

	var sent atomic.Int32
	p.ada.wire.filter(nil, dropping(func(d datagram) bool { return d.isRTP() && sent.Add(1)%5 == 0 }))
	c.awaitText(&qualities, "LEVEL_POOR")
	shown := c.rooms("show", "standup")
	if !regexp.MustCompile(`(?m)^ada +poor +127\.0\.0\.1:\d+ .* [12]\d\.\d% lost(.|\n)*^blocked +connecting`).MatchString(shown) {
		t.Errorf("rooms show prints\n%s", shown)
	}
	if person := c.mustManage("GET", "/participants/ada", ""); !strings.Contains(person, `"poor"`) {
		t.Errorf("the admin API says %s", person)
	}
	p.ada.wire.filter(nil, dropping(func(datagram) bool { return true }))
	c.awaitWithin(3*time.Second, func() error {
		if qualities.Load() != "LEVEL_AWAY" {
			return fmt.Errorf("Ada has gone, and Bob was told %v", qualities.Load())
		}
		return nil
	})
	p.ada.wire.filter(nil, nil)
	c.awaitText(&qualities, "LEVEL_UNSPECIFIED")
	c.mustManage("DELETE", "/participants/ada", "")

	c.await(func() error {
		log, err := os.ReadFile(filepath.Join(c.Logs(), "w1.log"))
		c.check(err)
		for identity, story := range map[string]string{
			"ada":     "joined.*media path.*127.0.0.1.*is poor.*is away.*is good.*left.*removed",
			"blocked": "joined.*no media arrives",
		} {
			lines := slices.DeleteFunc(strings.Split(string(log), "\n"), func(line string) bool { return !strings.Contains(line, identity) })
			if !regexp.MustCompile(story).MatchString(strings.Join(lines, " ")) {
				return fmt.Errorf("the log says of %s:\n%s", identity, strings.Join(lines, "\n"))
			}
		}
		return nil
	})
}
