package gateway_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// The calls of an app's server, on one cluster. Each test has rooms of its own.
func TestAdminCalls(t *testing.T) {
	shared := startLive(t, 1)
	for name, test := range map[string]func(*testing.T, *live){
		"a name survives a proxy or cannot join":    testNamesBehindAProxy,
		"an empty recipient is not everybody":       testEmptyRecipient,
		"a name that is not UTF-8 is refused":       testLatin1Names,
		"a repeat gets the first answer":            testRepeats,
		"a named life is not the next":              testNamedMeetingID,
		"a redirect is an error":                    testRedirect,
		"a removal can be lifted":                   testReadmit,
		"the log hides private messages":            testPrivateLog,
		"somebody who reloads can be changed":       testPatchDuringReload,
		"a process exports only its role's metrics": testOwnMetrics,
	} {
		t.Run(name, func(t *testing.T) {
			l := *shared
			l.t = t
			test(t, &l)
		})
	}
}

// want makes a call with an admin token, checks its status and returns its answer.
func (l *live) want(status int, call, body string, headers ...string) string {
	l.t.Helper()
	got, answer := l.curl(l.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}), call, body, headers...)
	if got != status {
		l.t.Errorf("%s %s: got %d %s, want %d", call, body, got, answer, status)
	}
	return answer
}

// behind returns the cluster as it is seen through a proxy.
func (l *live) behind(proxy http.Handler) *live {
	server := httptest.NewServer(proxy)
	l.t.Cleanup(server.Close)
	seen := *l
	seen.url = server.URL
	return &seen
}

func testNamesBehindAProxy(t *testing.T, l *live) {
	gateway, err := url.Parse(l.url)
	must(t, err)
	// It decodes and tidies the path, as nginx does with a URI in proxy_pass.
	proxied := l.behind(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(gateway)
		r.Out.URL.Path, r.Out.URL.RawPath = path.Clean(r.In.URL.Path), ""
	}})
	l.enter("board", "bob")
	joined := 0
	for _, name := range []string{"../../board", "..", ".", "/", "/bob", "bob/", "x/../board", "board/participants/bob", "a/b", "a//b", "a?b#c", "%2e%2e", `a\b;c`, "-", "-x", " ", "é +&="} {
		for _, who := range []token.Claims{{Room: "board", Identity: name}, {Room: name, Identity: "ada"}} {
			c := l.dial()
			c.join(l.signAnyway(who), true)
			if c.next().GetAttached() == nil {
				continue
			}
			joined++
			verb := []string{"end", "--", name}
			if who.Identity == name {
				verb = []string{"remove", "--", who.Room, name}
			}
			out, err := l.Command(append([]string{"rooms", "--gateway", proxied.url, "--token", l.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})}, verb...)...).CombinedOutput()
			switch {
			case err != nil:
				t.Errorf("%q: %s", verb, out)
			case !strings.Contains(l.want(200, "GET /v1/rooms/board", ""), `"bob"`):
				t.Fatalf("%q put bob out of the board's meeting", verb)
			default:
				c.await(func(e *signalpb.Event) bool { return e.GetEnded() != nil || e.GetLeft().GetIdentity() == name })
			}
		}
	}
	if joined != 19 {
		t.Errorf("%d could join, want 19", joined)
	}
}

// signAnyway signs as another library would, without this one's checks.
func (l *live) signAnyway(who token.Claims) string {
	claims := jwt.MapClaims{"room": who.Room, "sub": who.Identity, "exp": time.Now().Add(time.Hour).Unix()}
	signed, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(l.Admin().TokenKeys()[0].Secret)
	must(l.t, err)
	return signed
}

func isMessage(e *signalpb.Event) bool { return e.GetMessage() != nil }

func testEmptyRecipient(t *testing.T, l *live) {
	eve := l.enter("private", "eve")
	l.want(400, "POST /v1/rooms/private/messages", `{"text": "secret", "to": ""}`)
	l.want(400, "POST /v1/rooms/private/messages", `{"text": "secret", "to": null}`)
	l.want(400, "POST /v1/rooms/private/messages", `{"text": "twice"}`, "Idempotency-Key", "")
	l.want(200, "POST /v1/rooms/private/messages", `{"text": "public"}`)
	if got := eve.await(isMessage).GetMessage().GetData(); string(got) != "public" {
		t.Errorf("eve read %q", got)
	}
}

func testRepeats(t *testing.T, l *live) {
	calls := []struct{ call, body, first string }{
		{call: "PUT /v1/rooms/again/metadata", body: `{"value": "one"}`},
		{call: "POST /v1/rooms/again/messages", body: `{"text": "psst", "to": "ada"}`},
		{call: "PATCH /v1/rooms/again/participants/ada/attributes", body: `{"a": "1", "b": null}`},
		{call: "DELETE /v1/rooms/again/participants/ada"},
		{call: "DELETE /v1/rooms/again"},
	}
	repeat := func(when string) {
		for _, c := range calls {
			if c.first == "" {
				break
			}
			if got := l.want(200, c.call, c.body, "Idempotency-Key", "k"); got != c.first {
				t.Errorf("%s, %s got %s after %s", when, c.call, got, c.first)
			}
		}
		contains(t, l.want(400, calls[0].call, `{"value": "two"}`, "Idempotency-Key", "k"), "another body")
	}
	l.want(200, "POST /v1/rooms", `{"name": "again"}`, "Idempotency-Key", "k")
	l.enter("again", "ada")
	for i, c := range calls {
		calls[i].first = l.want(200, c.call, c.body, "Idempotency-Key", "k")
		repeat("after " + c.call)
	}
	l.want(200, "POST /v1/rooms", `{"name": "again"}`, "Idempotency-Key", "k")
	l.want(404, "GET /v1/rooms/again", "")
	l.want(404, "GET /v1/rooms/again/log", "")

	time.Sleep(10 * time.Millisecond) // Her new token must date from after her removal.
	l.enter("again", "ada")
	repeat("in the next meeting")
	contains(t, l.want(200, "GET /v1/rooms/again", ""), `"identity": "ada"`, `"metadata": ""`, `"attributes": {}`)
}

func testNamedMeetingID(_ *testing.T, l *live) {
	end := fmt.Sprint("DELETE /v1/rooms/lives?life=", l.enter("lives", "ada").last.GetRoster().GetLife())
	l.want(200, end, "")
	l.enter("lives", "bob")
	l.want(404, end, "")
	l.want(200, "GET /v1/rooms/lives/participants/bob", "")
}

func testRedirect(t *testing.T, l *live) {
	l.enter("moved", "ada")
	proxied := l.behind(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.Redirect(w, r, l.url+r.URL.RequestURI(), http.StatusMovedPermanently)
	}))
	if out, err := proxied.try("rooms", "end", "moved"); err == nil || !strings.Contains(out, "redirect") {
		t.Errorf("it printed %q and returned %v", out, err)
	}
}

func testReadmit(t *testing.T, l *live) {
	signed := l.sign(token.Claims{Room: "door", Identity: "ada"})
	join := func() *caller {
		c := l.dial()
		c.join(signed, true)
		return c
	}
	join().attached()
	l.cli("rooms", "remove", "door", "ada")
	join().closed(signalpb.Error_CODE_FORBIDDEN)
	contains(t, l.cli("rooms", "show", "door"), "Removed", "ada")
	l.cli("rooms", "readmit", "door", "ada")
	join().attached()
}

func testPrivateLog(t *testing.T, l *live) {
	l.enter("whisper", "ada")
	l.want(200, "POST /v1/rooms/whisper/messages", `{"topic": "salary", "data": "c2VjcmV0", "to": "ada"}`)
	if log := l.want(200, "GET /v1/rooms/whisper/log", ""); strings.Contains(log, "c2VjcmV0") || strings.Contains(log, "salary") || !strings.Contains(log, `"message"`) {
		t.Errorf("the log is:\n%s", log)
	}
}

func testPatchDuringReload(_ *testing.T, l *live) {
	l.enter("reload", "ada")
	for range 20 {
		var patching sync.WaitGroup
		patching.Go(func() { l.want(200, "PATCH /v1/rooms/reload/participants/ada/attributes", `{"hand": "up"}`) })
		l.enter("reload", "ada")
		patching.Wait()
	}
}

func testOwnMetrics(t *testing.T, l *live) {
	for _, p := range l.Local() {
		response, err := http.Get("http://" + p.Ops.String() + "/metrics")
		must(t, err)
		text, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close()))
		for _, role := range []cluster.Role{cluster.Store, cluster.Gateway, cluster.Worker} {
			if exports := strings.Contains(string(text), "\nlantern_"+string(role)+"_"); exports != (role == p.Role) {
				t.Errorf("%s exports a %s's metrics: %v", p.Name, role, exports)
			}
		}
	}
}

func testLatin1Names(_ *testing.T, l *live) {
	l.enter("latin1", "ada")
	for _, call := range []string{
		"DELETE /v1/rooms/latin1/participants/Jos%E9", "DELETE /v1/rooms/latin1/participants/-?identity=Jos%E9",
		"DELETE /v1/rooms/latin1/removals/Jos%E9", "PUT /v1/workers/Jos%E9/cordon",
	} {
		if answer := l.want(http.StatusBadRequest, call, ""); !strings.Contains(answer, "UTF-8") {
			l.t.Errorf("%s is answered with %s", call, answer)
		}
	}
}
