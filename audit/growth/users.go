//go:build linux

package growth

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/token"
)

// users are an app's server and the people in its rooms.
type users struct {
	*tally
	gateways []string
	key      token.Key
	// quiet is closed when the scripts are to make their last checks and end.
	quiet <-chan struct{}
	// running and saved have the time since which a name has certainly had a meeting, or saved settings.
	running, saved sync.Map
}

// rest waits, and reports whether the scripts are to go on.
func (u *users) rest(d time.Duration) bool {
	select {
	case <-u.quiet:
		return false
	case <-time.After(d):
		return true
	}
}

func (u *users) sign(claims token.Claims) string {
	claims.Expires = time.Now().Add(time.Hour)
	signed, err := token.Sign(u.key, claims)
	if err != nil {
		panic(err) // The claims are fixed.
	}
	return signed
}

// call is a request to the admin API. An answer of 200 is read into answer.
type call struct {
	method, path, body, key string
	answer                  proto.Message
}

// No connection is used twice, so net/http never repeats a call by itself.
var app = &http.Client{Timeout: 13 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// try returns a call's status. That is 504 too if the gateway gave no answer.
func (u *users) try(ctx context.Context, gateway string, c call) int {
	request, err := http.NewRequestWithContext(ctx, c.method, gateway+c.path, strings.NewReader(c.body))
	if err != nil {
		panic(err) // The paths are fixed.
	}
	request.Header.Set("Authorization", "Bearer "+u.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))
	if c.key != "" {
		request.Header.Set("Idempotency-Key", c.key)
	}
	status, body := http.StatusGatewayTimeout, []byte(nil)
	if response, err := app.Do(request); err == nil {
		defer response.Body.Close()
		if body, err = io.ReadAll(response.Body); err == nil {
			status = response.StatusCode
		}
	}
	u.transcript.Printf("%s %s%s %s, key %q: %d %.400q", c.method, gateway, c.path, c.body, c.key, status, body)
	if status == http.StatusOK && c.answer != nil {
		err := protojson.Unmarshal(body, c.answer)
		u.check(err == nil, "answers are well formed", "%s: %v", c.path, err)
	}
	return status
}

// ask repeats a call at any gateway for as long as the manual says that this is safe, and returns its last status.
func (u *users) ask(ctx context.Context, c call) (status int) {
	repeatable := c.key != "" || c.method == http.MethodGet
	answered := crowd.Await(ctx, timeout, func() bool {
		status = u.try(ctx, anyOf(u.gateways...), c)
		again := status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable || status == http.StatusGatewayTimeout && repeatable
		if again {
			time.Sleep(500 * time.Millisecond)
		}
		return !again
	})
	u.check(answered, "calls are answered", "%s %s: %d", c.method, c.path, status)
	return status
}

// join returns a client that is in its room, or the final refusal.
func (u *users) join(ctx context.Context, claims token.Claims, cfg client.Config) (*client.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	claims.Grants.Publish, claims.Grants.Subscribe = true, true
	cfg.Token = u.sign(claims)
	c, err := client.New(cfg)
	if err != nil {
		return nil, err
	}
	if err := c.Join(ctx); err != nil {
		u.transcript.Printf("%s joins %s at %v: %v", claims.Identity, claims.Room, cfg.Gateways, err)
		c.Close()
		return nil, err
	}
	u.transcript.Printf("%s joins %s at %v: life %d", claims.Identity, claims.Room, cfg.Gateways, c.Roster().Life)
	return c, nil
}

// wantRefusal checks that a join through any one gateway is refused for a reason.
func (u *users) wantRefusal(ctx context.Context, claims token.Claims, reason, promise string) {
	c, err := u.join(ctx, claims, client.Config{Gateways: []string{anyOf(u.gateways...)}})
	if err == nil {
		c.Close()
	}
	refusal, refused := errors.AsType[*client.Error](err)
	u.check(refused && !refusal.Temporary() && strings.Contains(err.Error(), reason), promise, "%s: %v", claims.Room, err)
}
