package gateway_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// app takes webhooks as the manual says to: it skips the ids that it has passed.
type app struct {
	down atomic.Bool

	mu    sync.Mutex
	last  string
	types []string
}

func (a *app) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var m adminpb.Webhook
	if a.down.Load() || protojson.Unmarshal(body, &m) != nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, notice := range m.GetEvents() {
		if notice.GetId() > a.last {
			a.last, a.types = notice.GetId(), append(a.types, notice.GetType())
		}
	}
}

func (a *app) await(t *testing.T, want ...string) {
	t.Helper()
	var got []string
	eventually(t, func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		got, a.types = append(got, a.types...), nil
		return len(got) >= len(want)
	})
	if !slices.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func startWithApp(t *testing.T, workers int) (*live, *app) {
	a, secret := new(app), filepath.Join(t.TempDir(), "secret")
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	must(t, os.WriteFile(secret, []byte("a secret that the app has too\n"), 0o600))
	return startLive(t, workers, "--webhook-url", server.URL, "--webhook-secret-file", secret), a
}

func TestWebhooksSurviveTheirOwners(t *testing.T) {
	l, a := startWithApp(t, 3)
	ada := l.enter("r", "ada")
	a.await(t, "room.started", "participant.joined")
	eventually(t, func() bool { return strings.Contains(l.cli("rooms", "log", "r"), "notified") })

	a.down.Store(true)
	track := ada.publish()
	must(t, l.Process(ada.last.GetWorker()).Kill())
	ada.attached()
	ada.change(&signalpb.Change{Kind: &signalpb.Change_Unpublish{Unpublish: &signalpb.Unpublish{Track: track}}})
	l.cli("rooms", "remove", "r", "ada")
	l.cli("rooms", "end", "r")
	must(t, l.Process(ada.last.GetWorker()).Kill())

	a.down.Store(false)
	a.await(t, "track.published", "track.unpublished", "participant.left", "room.ended")
	eventually(t, func() bool { return strings.Contains(l.cli("rooms", "--json"), `"rooms": []`) })
}

func TestADeadEndpointDoesNotKeepANameFromItsNextMeeting(t *testing.T) {
	l, a := startWithApp(t, 1)
	a.down.Store(true)
	l.enter("r", "ada")
	l.cli("rooms", "end", "r")
	l.enter("r", "bob")
	l.cli("rooms", "end", "r")
	contains(t, l.cli("rooms", "create", "r"), "w1")
}
