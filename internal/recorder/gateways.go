package recorder

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/token"
)

const (
	callTimeout = 5 * time.Second
	// tokenLifetime is shorter than a log outlasts a recording, so that a late join cannot make the room anew.
	tokenLifetime = 5 * time.Minute
)

// gateways calls the admin API, at each gateway in turn.
type gateways struct {
	Config
	transport http.RoundTripper
	calls     atomic.Uint32
}

func newGateways(cfg Config) *gateways {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// With HTTP/2, all calls through a load balancer would share one connection, and so one gateway's fate.
	transport.Protocols, transport.TLSClientConfig, transport.MaxIdleConnsPerHost = new(http.Protocols), nil, (1+singlesPerPlace)*cfg.Capacity+1
	transport.Protocols.SetHTTP1(true)
	return &gateways{Config: cfg, transport: transport}
}

// inTurn returns the gateways' URLs, with another first each time.
func (g *gateways) inTurn() []string {
	first := int(g.calls.Add(1) % uint32(len(g.Gateways)))
	return slices.Concat(g.Gateways[first:], g.Gateways[:first])
}

func (g *gateways) sign(claims token.Claims) (string, error) {
	key, err := g.Key()
	if err != nil {
		return "", err
	}
	claims.Expires, claims.Recorder = time.Now().Add(tokenLifetime), version.Current
	return token.Sign(key, claims)
}

// hedgeAfter is how long a gateway has to answer before the next is asked too.
const hedgeAfter = 500 * time.Millisecond

// call returns the first good answer to a request that is safe to repeat.
func call[Answer proto.Message](ctx context.Context, g *gateways, method, path string, in proto.Message, empty Answer) (Answer, error) {
	signed, err := g.sign(token.Claims{AllRooms: true, Identity: admin.RecorderTitle + g.Name, Grants: token.Grants{Admin: true}})
	if err != nil {
		return empty, err
	}
	type outcome struct {
		answer Answer
		err    error
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	outcomes := make(chan outcome, len(g.Gateways))
	for untried, open := g.inTurn(), 0; len(untried)+open > 0; {
		if len(untried) > 0 {
			client, answer := admin.Client{URL: untried[0], Token: signed, Transport: g.transport}, proto.CloneOf(empty)
			go func() { outcomes <- outcome{answer, client.Call(ctx, method, path, in, answer)} }()
			untried, open = untried[1:], open+1
		}
		select {
		case got := <-outcomes:
			if open, err = open-1, got.err; err == nil {
				return got.answer, nil
			}
		case <-time.After(hedgeAfter):
		}
	}
	return empty, err
}

func (g *gateways) vacancies(ctx context.Context) ([]string, error) {
	answer, err := call(ctx, g, http.MethodGet, admin.VacanciesPath, nil, new(adminpb.Vacancies))
	return answer.Rooms, err
}

func (g *gateways) stop(ctx context.Context, room, id string) error {
	_, err := call(ctx, g, http.MethodPost, admin.Path("rooms", room, "recordings", id, "stop"), nil, new(adminpb.Recording))
	return err
}

func (g *gateways) report(ctx context.Context, report *adminpb.RecorderReport) (*adminpb.Assignment, error) {
	return call(ctx, g, http.MethodPost, admin.ReportPath, report, new(adminpb.Assignment))
}
