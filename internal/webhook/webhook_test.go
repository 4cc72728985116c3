package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const testSecret = "a secret that the app has too"

// endpoint stands in for the network and the app, so that the tests run in virtual time.
type endpoint struct {
	t *testing.T

	mu       sync.Mutex
	status   int
	requests int
	got      []*adminpb.Notice
}

func (e *endpoint) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(50 * time.Millisecond)
	body, _ := io.ReadAll(r.Body)
	stamp, _, _ := strings.Cut(strings.TrimPrefix(r.Header.Get(SignatureHeader), "t="), ",")
	mac := hmac.New(sha256.New, []byte(testSecret))
	mac.Write([]byte(stamp + "." + string(body)))
	var m adminpb.Webhook
	if want := fmt.Sprintf("t=%s,v1=%x", stamp, mac.Sum(nil)); r.Header.Get(SignatureHeader) != want || protojson.Unmarshal(body, &m) != nil || m.GetRoom() != "r" {
		e.t.Errorf("got %s with %v", body, r.Header)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.requests++; e.status == http.StatusOK {
		e.got = append(e.got, m.GetEvents()...)
	}
	w := httptest.NewRecorder()
	w.Header().Set("Location", "/elsewhere")
	w.WriteHeader(e.status)
	return w.Result(), nil
}

func (e *endpoint) answer(status int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.status = status
}

func start(t *testing.T, status int, log *logpb.Log, notified uint64) (*Queue, *endpoint) {
	file := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(file, []byte(testSecret+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	sender, err := NewSender("http://127.0.0.1/hooks", file)
	if err != nil {
		t.Fatal(err)
	}
	e := &endpoint{t: t, status: status}
	sender.client.Transport, log.Room = e, "r"
	q, err := sender.Queue(t.Context(), log, notified)
	if err != nil {
		t.Fatal(err)
	}
	return q, e
}

func joined(position uint64) *signalpb.Event {
	return &signalpb.Event{Position: position, Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Identity: "ada"}}}
}

func wantProgress(t *testing.T, q *Queue, wantDone, wantOwed uint64) {
	t.Helper()
	if done, owed := q.Progress(); done != wantDone || owed != wantOwed {
		t.Fatalf("done through %d and owing %d, want %d and %d", done, owed, wantDone, wantOwed)
	}
}

func TestABurstIsDeliveredInOrderOnceTheEndpointRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, e := start(t, http.StatusFound, &logpb.Log{}, 0)
		for position := range uint64(1500) {
			q.Add(7, joined(position+2))
		}
		q.Add(7, &signalpb.Event{Position: 1502, Kind: &signalpb.Event_Subscribed{}})
		time.Sleep(time.Minute)
		wantProgress(t, q, 0, 2)
		e.answer(http.StatusOK)
		time.Sleep(lastRetry + time.Second)
		wantProgress(t, q, 1501, 0)
		rising := slices.IsSortedFunc(e.got, func(a, b *adminpb.Notice) int { return strings.Compare(a.GetId(), b.GetId()) })
		if len(e.got) != 1500 || !rising || e.requests > 40 {
			t.Errorf("got %d events in %d requests; in order: %v", len(e.got), e.requests, rising)
		}
	})
}

func TestASuccessorRepeatsEventsUnderTheSameIDs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entry, _ := proto.Marshal(&logpb.Entry{Event: joined(0)})
		records := []*logpb.Record{{Claim: &logpb.Claim{Epoch: 15}}, {Entry: entry}, {Entry: entry}, {Claim: &logpb.Claim{Epoch: 16}}}
		first, before := start(t, http.StatusOK, &logpb.Log{Claim: records[0].GetClaim(), First: 1, Records: records[:2]}, 0)
		first.Add(15, joined(3))
		second, after := start(t, http.StatusOK, &logpb.Log{Claim: records[3].GetClaim(), First: 2, Records: records[1:]}, 2)
		time.Sleep(time.Second)
		wantProgress(t, first, 3, 0)
		wantProgress(t, second, 3, 0)
		if len(before.got) != 3 || before.got[0].GetType() != "room.started" || len(after.got) != 1 || !proto.Equal(after.got[0], before.got[2]) {
			t.Errorf("the first owner sent %v, and the second %v", before.got, after.got)
		}
	})
}

func TestADeadEndpointHoldsHistoryOnlyWithinTheBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, _ := start(t, http.StatusInternalServerError, &logpb.Log{}, 0)
		for position := range uint64(maxQueued + 5) {
			q.Add(7, joined(position+1))
		}
		time.Sleep(maxAge - time.Second)
		wantProgress(t, q, 5, 6)
		time.Sleep(2 * lastRetry)
		wantProgress(t, q, maxQueued+5, 0)
	})
}
