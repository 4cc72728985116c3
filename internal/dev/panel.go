package dev

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/sim/cluster"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/web"
	"github.com/lanternwork/lantern/token"
)

const (
	defaultPause   = 5 * time.Second
	defaultAbsence = time.Second
	longestFault   = time.Hour
)

var guestGrants = token.Grants{Publish: true, Subscribe: true}

// panel is the server side of the meeting page's development panel.
type panel struct {
	cluster *cluster.Cluster
	out     io.Writer

	mu sync.Mutex
	// down holds the processes that have yet to recover from a fault.
	down map[string]bool
}

func newPanel(c *cluster.Cluster, out io.Writer) *panel {
	return &panel{cluster: c, out: out, down: map[string]bool{}}
}

func (p *panel) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /", web.Handler())
	mux.HandleFunc("GET /dev/config", p.config)
	mux.HandleFunc("POST /dev/token", call(p.token))
	mux.HandleFunc("POST /dev/fault", call(p.fault))
	return localOnly(http.NewCrossOriginProtection().Handler(mux))
}

// localOnly turns away a site that has pointed its own name at 127.0.0.1,
// which a browser would take for the same origin, and one that frames the page.
func localOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "127.0.0.1" && host != "localhost" {
			http.Error(w, "lantern dev answers only to 127.0.0.1 and localhost", http.StatusForbidden)
			return
		}
		w.Header().Set("X-Frame-Options", "DENY")
		next.ServeHTTP(w, r)
	})
}

// call adapts a function of a JSON request. Its errors are the caller's.
func call[Request any](answer func(Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var request Request
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, 4<<10))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			http.Error(w, "reading the request: "+err.Error(), http.StatusBadRequest)
			return
		}
		switch response, err := answer(request); {
		case errors.Is(err, errDown):
			http.Error(w, err.Error(), http.StatusConflict)
		case err != nil:
			http.Error(w, err.Error(), http.StatusBadRequest)
		default:
			reply(w, response)
		}
	}
}

func reply(w http.ResponseWriter, response any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(response)
}

func (p *panel) config(w http.ResponseWriter, _ *http.Request) {
	p.mu.Lock()
	down := slices.AppendSeq([]string{}, maps.Keys(p.down))
	p.mu.Unlock()
	slices.Sort(down)
	reply(w, map[string][]string{"gateways": p.cluster.Gateways(), "down": down})
}

type tokenRequest struct {
	Room string `json:"room"`
	Name string `json:"name"`
}

func (p *panel) token(r tokenRequest) (any, error) {
	if err := room.CheckName(r.Room); err != nil {
		return nil, err
	}
	// Two tabs with one name are two people: under one identity, the second would replace the first.
	signed, err := p.cluster.Token(token.Claims{Room: r.Room, Identity: rand.Text(), Name: r.Name, Grants: guestGrants})
	return map[string]string{"token": signed}, err
}

type faultRequest struct {
	Do     scenario.Action `json:"do"`
	Target string          `json:"target"`
	// ForMs is the length of a pause, or the time from an exit to the replacement.
	ForMs int64 `json:"for_ms"`
}

var errDown = errors.New("has not yet recovered from the last fault")

func (p *panel) fault(r faultRequest) (any, error) {
	target := p.cluster.Process(r.Target)
	if target == nil {
		return nil, fmt.Errorf("target: there is no process called %q", r.Target)
	}
	if r.ForMs < 0 || r.ForMs > longestFault.Milliseconds() {
		return nil, fmt.Errorf("for_ms: want 0 to %d", longestFault.Milliseconds())
	}
	signal := map[scenario.Action]func() error{
		scenario.Kill: target.Kill, scenario.Pause: target.Pause, scenario.Drain: target.Drain,
	}[r.Do]
	if signal == nil {
		return nil, fmt.Errorf("do: want kill, pause or drain, not %q", r.Do)
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	if p.down[target.Name] {
		return nil, fmt.Errorf("%s %w", target.Name, errDown)
	}
	at := time.Now()
	if err := signal(); err != nil {
		return nil, err
	}
	p.down[target.Name] = true
	p.tell("%s %s", r.Do, target.Name)
	go func() {
		ctx := p.cluster.Context()
		err := restore(ctx, target, r.Do, time.Duration(r.ForMs)*time.Millisecond)
		p.mu.Lock()
		defer p.mu.Unlock()
		if err == nil {
			delete(p.down, target.Name)
			p.tell("%s is back", target.Name)
		} else if ctx.Err() == nil {
			p.tell("%s stays down: %v", target.Name, err)
		}
	}()
	return map[string]int64{"at_ms": at.UnixMilli()}, nil
}

func restore(ctx context.Context, target *cluster.Process, do scenario.Action, after time.Duration) error {
	if do == scenario.Pause {
		time.Sleep(cmp.Or(after, defaultPause))
		return target.Resume()
	}
	<-target.Exited()
	time.Sleep(cmp.Or(after, defaultAbsence))
	if err := target.Restart(ctx); err != nil {
		return err
	}
	return target.Ready(ctx)
}

func (p *panel) tell(format string, args ...any) {
	_, _ = fmt.Fprintln(p.out, time.Now().Format(time.TimeOnly), fmt.Sprintf(format, args...))
}
