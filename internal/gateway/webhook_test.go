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
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// app takes webhooks as the manual says to: it skips the ids that it has passed.
type app struct {
	down atomic.Bool
	// toldOfAll says that it was told to read every room again. That fails a test, until it sets mayLoseAll.
	toldOfAll, mayLoseAll atomic.Bool
	// lastEnd is the reason for which a meeting last ended.
	lastEnd atomic.Int32

	mu sync.Mutex
	// newest has each room's last notice.
	newest map[string]*adminpb.Notice
	types  []string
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
		switch {
		case m.GetRoom() == "" && notice.GetType() == "events.lost" && a.mayLoseAll.Load():
			a.toldOfAll.Store(true)
		case m.GetRoom() == "":
			a.types = append(a.types, notice.GetType()+" for all rooms")
		case notice.GetId() > a.newest[m.GetRoom()].GetId():
			a.newest[m.GetRoom()], a.types = notice, append(a.types, notice.GetType())
			if ended := notice.GetEvent().GetEnded(); ended != nil {
				a.lastEnd.Store(int32(ended.GetReason()))
			}
		}
	}
}

// last returns the last notice of the room "r".
func (a *app) last() *adminpb.Notice {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.newest["r"]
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
	a, secret := &app{newest: map[string]*adminpb.Notice{}}, filepath.Join(t.TempDir(), "secret")
	server := httptest.NewServer(a)
	t.Cleanup(func() {
		server.Close()
		if slices.Contains(a.types, "events.lost for all rooms") {
			t.Error("a loss was announced where there was none")
		}
	})
	must(t, os.WriteFile(secret, []byte("a secret that the app has too\n"), 0o600))
	l := startLive(t, workers, "--webhook-url", server.URL, "--webhook-secret-file", secret)
	a.await(t, slices.Repeat([]string{"events.lost for all rooms"}, workers)...) // Each worker announces the founding.
	return l, a
}

func TestALogThatOnlyKeepsAnAnswerIsNoMeeting(t *testing.T) {
	t.Parallel()
	l, a := startWithApp(t, 2)
	l.want(404, "DELETE /v1/rooms/r", "", "Idempotency-Key", "k")
	contains(t, l.want(200, "GET /v1/rooms", ""), `"rooms": []`)
	l.enter("r", "ada")
	a.await(t, "room.started", "participant.joined")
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

func TestAWebhookHasTheTimeOfItsEventAndNotOfItsDelivery(t *testing.T) {
	l, a := startWithApp(t, 2)
	ada := l.enter("r", "ada")
	a.await(t, "room.started", "participant.joined")
	a.down.Store(true)
	before := time.Now()
	l.cli("rooms", "grants", "r", "ada", "publish=false")
	after := time.Now()
	time.Sleep(time.Second)
	must(t, l.Process(ada.last.GetWorker()).Kill())
	a.down.Store(false)
	a.await(t, "participant.granted")
	const clocksApart = 500 * time.Millisecond
	if at := a.last().GetTime().AsTime(); at.Before(before.Add(-clocksApart)) || at.After(after.Add(clocksApart)) {
		t.Errorf("a change between %v and %v has the time %v", before, after, at)
	}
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

func TestAMeetingsLastEventsComeBeforeThoseOfTheNext(t *testing.T) {
	l, a := startWithApp(t, 3)
	for name, disturb := range map[string]func(*cluster.Process) error{"drain": (*cluster.Process).Drain, "kill": (*cluster.Process).Kill, "nothing": nil} {
		t.Log("the owner meets", name)
		ada := l.enter(name, "ada")
		a.await(t, "room.started", "participant.joined")
		a.down.Store(true)
		ada.change(&signalpb.Change{Kind: &signalpb.Change_Leave{Leave: &signalpb.Leave{}}})
		l.cli("rooms", "end", name)
		l.enter(name, "bob")
		if owner := l.Process(ada.last.GetWorker()); disturb != nil {
			must(t, disturb(owner))
			<-owner.Exited()
		}
		a.down.Store(false)
		a.await(t, "participant.left", "room.ended", "room.started", "participant.joined")
	}
}

func TestTheAppHearsOfRoomsThatANewEraEnded(t *testing.T) {
	l, a := startWithApp(t, 1)
	l.enter("r", "ada")
	a.await(t, "room.started", "participant.joined")
	era := a.last().GetEra()

	store := l.Process("s1")
	must(t, store.Kill())
	<-store.Exited()
	must(t, os.RemoveAll(store.Disk()))
	time.Sleep(time.Second) // Eras are numbered by the second.
	a.mayLoseAll.Store(true)
	must(t, store.Restart(t.Context()))
	must(t, l.Init(t.Context(), 0))
	a.await(t, "room.ended", "room.started") // The next meeting starts for Ada, whose connection has held.
	if got := a.lastEnd.Load(); got != int32(signalpb.End_REASON_STORE_RESET) {
		t.Errorf("it ended for reason %d", got)
	}
	l.enter("r", "ada")
	a.await(t, "participant.joined")
	if a.last().GetEra() <= era {
		t.Errorf("the era went from %d to %d", era, a.last().GetEra())
	}
}

func TestTheAppHearsOfANewEraThatNoOwnerSurvived(t *testing.T) {
	l, a := startWithApp(t, 2)
	ada := l.enter("r", "ada")
	a.await(t, "room.started", "participant.joined")
	// The witness has heard of the first era once it knows of its cordon, since one message has both.
	witness := l.Process(map[string]string{"w1": "w2", "w2": "w1"}[ada.last.GetWorker()])
	l.cli("workers", "drain", witness.Name, "--cordon")
	eventually(t, func() bool { return strings.Contains(l.readiness(witness), "cordoned") })

	store := l.Process("s1")
	must(t, store.Kill())
	<-store.Exited()
	must(t, l.Process(ada.last.GetWorker()).Kill())
	must(t, os.RemoveAll(store.Disk()))
	time.Sleep(time.Second) // Eras are numbered by the second.
	a.mayLoseAll.Store(true)
	must(t, store.Restart(t.Context()))
	must(t, l.Init(t.Context(), 0))
	eventually(t, a.toldOfAll.Load)
}
