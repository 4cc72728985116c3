package dev

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"time"

	"github.com/puzpuzpuz/xsync/v4"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/web"
)

const (
	longestFault = time.Hour
	// unrelated is how far apart faults must be for a room not to be suspected of killing its owners.
	unrelated = 3500 * time.Millisecond
)

// panel is the server side of the meeting page's development panel.
type panel struct {
	cluster    *cluster.Cluster
	supervisor *supervisor
	// run tells this start of lantern dev from an earlier one on the same port.
	run string
	// gateways are the URLs that clients are given.
	gateways []string
	// recordings is their folder.
	recordings  string
	hasWebhooks bool
	// recalls has the Unix time in milliseconds at which each main room's breakouts were last called back.
	recalls *xsync.Map[string, int64]
}

func newPanel(c *cluster.Cluster, cfg Config) *panel {
	return &panel{
		cluster: c, supervisor: supervise(c, cfg.Out), run: rand.Text(), gateways: c.Gateways(),
		recordings: cmp.Or(cfg.Recordings, c.Recordings()), hasWebhooks: cfg.WebhookURL != "", recalls: xsync.NewMap[string, int64](),
	}
}

// route gives clients the gateways under the page's own address. Their own ports are new at each start.
func (p *panel) route(page string) {
	p.gateways = nil
	for _, gateway := range p.cluster.Processes(cluster.Gateway) {
		p.gateways = append(p.gateways, "ws://"+page+"/"+gateway.Name+"/v1/signal")
	}
}

func (p *panel) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", web.Handler())
	for _, gateway := range p.cluster.Processes(cluster.Gateway) {
		proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: gateway.Listen.String()})
		mux.Handle("/"+gateway.Name+"/", http.StripPrefix("/"+gateway.Name, proxy))
	}
	mux.HandleFunc("GET /dev/state", p.state)
	mux.HandleFunc("GET /dev/config", p.config)
	mux.HandleFunc("POST /dev/token", call(p.token))
	mux.HandleFunc("POST /dev/overview", call(p.overview))
	mux.HandleFunc("POST /dev/recall", call(p.recall))
	mux.HandleFunc("POST /dev/decision", call(p.carryDecision))
	mux.HandleFunc("GET /dev/recording", p.serveFilm)
	mux.HandleFunc("POST /dev/fault", call(p.fault))
	protection := http.NewCrossOriginProtection()
	// An app's page posts its goodbye from its own origin. That carries its own secret, as the WebSocket's messages do.
	protection.AddInsecureBypassPattern("POST /{gateway}/v1/signal")
	// A session's URL is a path from the root, so WHIP and WHEP have no gateway's prefix, and nor has LiveKit's protocol.
	// Any origin may call, as at the gateway itself.
	first := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: p.cluster.Processes(cluster.Gateway)[0].Listen.String()})
	for _, pattern := range []string{"/v1/whip", "/v1/whip/", "/v1/whep", "/v1/whep/", "/rtc", "/rtc/validate", "/rtc/v1", "/rtc/v1/validate"} {
		mux.Handle(pattern, first)
		protection.AddInsecureBypassPattern(pattern)
	}
	mux.Handle("/agent", first)
	mux.Handle("/twirp/", first)
	mux.Handle("/v1/", first)
	return localOnly(protection.Handler(mux))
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
		case errors.Is(err, errDown), errors.Is(err, errStale), errors.Is(err, errTooSoon):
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
	down, _ := p.supervisor.state()
	_, noFFmpeg := exec.LookPath("ffmpeg")
	reply(w, map[string]any{"gateways": p.gateways, "down": down, "webhooks": p.hasWebhooks, "ffmpeg": noFFmpeg == nil})
}

func (p *panel) state(w http.ResponseWriter, _ *http.Request) {
	down, faults := p.supervisor.state()
	reply(w, map[string]any{"run": p.run, "down": down, "faults": faults})
}

type faultRequest struct {
	Do     action `json:"do"`
	Target string `json:"target"`
	// ForMs is the length of a pause, or the time from an exit to the replacement.
	ForMs int64 `json:"for_ms"`
	// Run is set by a page, to that of the state in which it saw the target. Pages' faults are kept apart.
	Run string `json:"run"`
}

var errStale = errors.New("lantern dev has been restarted since this page joined")

func (p *panel) fault(r faultRequest) (any, error) {
	if r.Run != "" && r.Run != p.run {
		return nil, errStale
	}
	target := p.cluster.Process(r.Target)
	if target == nil {
		return nil, fmt.Errorf("target: there is no process called %q", r.Target)
	}
	if r.ForMs < 0 || r.ForMs > longestFault.Milliseconds() {
		return nil, fmt.Errorf("for_ms: want 0 to %d", longestFault.Milliseconds())
	}
	var spacing time.Duration
	if r.Run != "" {
		spacing = unrelated
	}
	at := time.Now()
	return map[string]int64{"at_ms": at.UnixMilli()}, p.supervisor.inflict(target, r.Do, time.Duration(r.ForMs)*time.Millisecond, spacing)
}
