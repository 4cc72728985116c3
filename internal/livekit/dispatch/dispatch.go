// Package dispatch serves LiveKit's protocol for agents at /agent, and finds jobs for the servers that register there.
//
// Jobs are in their rooms' logs. A gateway asks the store's leaders which rooms have one for its servers, asks each room's owner
// for it, offers it to a server, and takes it in that server's name. Once the bot has joined, nothing depends on this gateway or that server.
package dispatch

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/coder/websocket"

	"github.com/lanternwork/lantern/internal/bearer"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/token"
)

const (
	// Each shard is asked once in searchGap on average. The gaps vary, so that no gateway always comes just after another.
	searchGap, searchTimeout = 80 * time.Millisecond, time.Second
	// maxServers is how many one gateway takes of each key.
	maxServers = 1000
)

// Store is the gateway's side of shards.Set.
type Store interface {
	Count() int
	Call(ctx context.Context, shard int, m *clusterpb.ToStore) (*clusterpb.Reply, error)
}

// Config is the rest of the gateway.
type Config struct {
	// Keys returns the token keys, of which the first signs.
	Keys  func() []token.Key
	Store Store
	// Command has a room's owner answer a command.
	Command func(context.Context, *clusterpb.Command) (*clusterpb.FromWorker, error)
	// Hold counts a request's connection as a client's, until it is closed.
	Hold func(*http.Request) (closed func())
}

// Dispatcher has the agents' servers that are connected to one gateway.
type Dispatcher struct {
	Config
	ctx context.Context
	// searching starts the search when the first server registers.
	searching sync.Once

	mu      sync.Mutex
	servers map[*server]bool
	byKey   map[string]int
	// offering has the jobs that are being offered to a server.
	offering map[jobKey]bool
}

// New returns one that closes its connections when ctx ends. Their servers then come to another gateway, and their bots go on.
func New(ctx context.Context, cfg Config) *Dispatcher {
	return &Dispatcher{Config: cfg, ctx: ctx, servers: map[*server]bool{}, byKey: map[string]int{}, offering: map[jobKey]bool{}}
}

// ServeHTTP serves one agent's server for as long as it is connected.
func (d *Dispatcher) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	signed := bearer.Token(r)
	if signed == "" {
		signed = r.URL.Query().Get("access_token")
	}
	keys := d.Keys()
	claims, err := access.Verify(keys, signed, time.Now())
	if err == nil && (!claims.Video.Agent || claims.Video.Room != "") { // A bot that joins by itself may have the grant too.
		err = errors.New("an agent's server needs a token with the grant agent, and no room")
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusUnauthorized)
		return
	}
	defer d.countKey(claims.Issuer, -1)
	if d.countKey(claims.Issuer, 1) > maxServers {
		http.Error(w, "this gateway has too many agents' servers of the key", http.StatusTooManyRequests)
		return
	}
	conn, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer d.Hold(r)()
	defer func() { _ = conn.CloseNow() }()
	key, _ := access.KeyNamed(keys, claims.Issuer) // Verify has found it.
	s, err := register(d.ctx, conn, key)
	if err != nil {
		slog.Warn("agent's server refused", "key", claims.Issuer, "why", err)
		_ = conn.Close(websocket.StatusPolicyViolation, "the registration is not valid")
		return
	}
	d.serve(s, signed)
}

func (d *Dispatcher) countKey(key string, change int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byKey[key] += change
	return d.byKey[key]
}

func (d *Dispatcher) serve(s *server, signed string) {
	connected := time.Now()
	d.mu.Lock()
	d.servers[s] = true
	d.mu.Unlock()
	connectedServers.Inc()
	slog.Info("agent's server registered", "server", s.id, "agent", s.kind.agent, "type", s.kind.jobType, "room_prefix", s.key.RoomPrefix)
	d.searching.Do(func() { go d.search() })

	go s.watch(func() error { // Its token may expire meanwhile, but its key must stay.
		_, err := access.Verify(d.Keys(), signed, connected)
		return err
	})
	err := s.listen(d.simulate)

	d.mu.Lock()
	delete(d.servers, s)
	d.mu.Unlock()
	connectedServers.Dec()
	slog.Info("agent's server gone", "server", s.id, "agent", s.kind.agent, "why", err)
}

// search keeps one question open at each shard.
func (d *Dispatcher) search() {
	var asking sync.Map
	for sleep(d.ctx, searchGap/2+rand.N(searchGap)) { //nolint:gosec // It is only jitter.
		searches := d.searches()
		if len(searches) == 0 {
			continue
		}
		for shard := range d.Store.Count() {
			if _, busy := asking.LoadOrStore(shard, true); !busy {
				go func() {
					defer asking.Delete(shard)
					d.ask(shard, searches)
				}()
			}
		}
	}
}

// ask goes on for as long as a shard has news.
func (d *Dispatcher) ask(shard int, searches []*clusterpb.AgentVacancy) {
	for ; len(searches) > 0; searches = d.searches() {
		ctx, cancel := context.WithTimeout(d.ctx, searchTimeout)
		inspect := &clusterpb.Inspect{Vacancies: true, AgentSearches: searches}
		reply, _ := d.Store.Call(ctx, shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: inspect}}) // The next round asks again.
		cancel()
		if len(reply.GetShard().GetAgentVacancies()) == 0 {
			return
		}
		for _, vacancy := range reply.GetShard().GetAgentVacancies() {
			go d.look(vacancy)
		}
	}
}

// searches says what the servers that are free could take.
func (d *Dispatcher) searches() (all []*clusterpb.AgentVacancy) {
	type search struct {
		kind
		roomPrefix string
	}
	seen := map[search]bool{}
	for _, s := range d.free() {
		if key := (search{s.kind, s.key.RoomPrefix}); !seen[key] {
			seen[key] = true
			all = append(all, &clusterpb.AgentVacancy{Room: s.key.RoomPrefix, Kind: s.kind.message()})
		}
	}
	return all
}

func (d *Dispatcher) free() []*server {
	d.mu.Lock()
	all := slices.Collect(maps.Keys(d.servers))
	d.mu.Unlock()
	return slices.DeleteFunc(all, func(s *server) bool { return !s.free() })
}

// sleep reports whether ctx outlasted the wait.
func sleep(ctx context.Context, wait time.Duration) bool {
	select {
	case <-time.After(wait):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
