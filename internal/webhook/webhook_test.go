package webhook

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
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
	// limit is the largest body that it takes, if it is not 0.
	limit, tooLarge int
	got             []*adminpb.Notice
}

func (e *endpoint) RoundTrip(r *http.Request) (*http.Response, error) {
	select {
	case <-time.After(50 * time.Millisecond):
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	body, _ := io.ReadAll(r.Body)
	stamp, _, _ := strings.Cut(strings.TrimPrefix(r.Header.Get(SignatureHeader), "t="), ",")
	mac := hmac.New(sha256.New, []byte(testSecret))
	mac.Write([]byte(stamp + "." + string(body)))
	var m adminpb.Webhook
	if want := fmt.Sprintf("t=%s,v1=%x", stamp, mac.Sum(nil)); r.Header.Get(SignatureHeader) != want || protojson.Unmarshal(body, &m) != nil || m.GetRoom() != "r" && m.GetEvents()[0].GetType() != "events.lost" {
		e.t.Errorf("got %s with %v", body, r.Header)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	status := e.status
	if e.limit > 0 && len(body) > e.limit {
		status = http.StatusRequestEntityTooLarge
		e.tooLarge++
	}
	e.requests++
	if status == http.StatusOK {
		e.got = append(e.got, m.GetEvents()...)
	}
	w := httptest.NewRecorder()
	w.Header().Set("Location", "/elsewhere")
	w.WriteHeader(status)
	return w.Result(), nil
}

func (e *endpoint) recover() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.status = http.StatusOK
}

// handled returns the types of the notices that the manual's rule keeps.
func (e *endpoint) handled() (types []string) {
	e.mu.Lock()
	defer e.mu.Unlock()
	last := ""
	for _, notice := range e.got {
		if notice.GetId() > last {
			last, types = notice.GetId(), append(types, notice.GetType())
		}
	}
	return types
}

func (e *endpoint) want(types ...string) {
	e.t.Helper()
	if got := e.handled(); !slices.Equal(got, types) {
		e.t.Errorf("the app handled %v, want %v", got, types)
	}
}

func newSender(t *testing.T, url string) *Sender {
	file := filepath.Join(t.TempDir(), "secret")
	if err := os.WriteFile(file, []byte(testSecret+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	sender, err := NewSender(url, file)
	if err != nil {
		t.Fatal(err)
	}
	return sender
}

func resume(t *testing.T, sender *Sender, log *logpb.Log, notified uint64) *Queue {
	log.Room = "r"
	q, err := sender.Resume(t.Context(), log, From{Notified: notified})
	if err != nil {
		t.Fatal(err)
	}
	return q
}

func start(t *testing.T, status int, log *logpb.Log, notified uint64) (*Queue, *endpoint) {
	sender, e := newSender(t, "http://127.0.0.1/hooks"), &endpoint{t: t, status: status}
	sender.connections.newTransport = func() http.RoundTripper { return e }
	return resume(t, sender, log, notified), e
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
			q.Add(7, &logpb.Entry{Event: joined(position + 2)})
		}
		q.Add(7, &logpb.Entry{Event: &signalpb.Event{Position: 1502, Kind: &signalpb.Event_Subscribed{}}})
		time.Sleep(time.Minute)
		wantProgress(t, q, 0, 2)
		e.recover()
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
		first.Add(15, &logpb.Entry{Event: joined(3)})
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
			q.Add(7, &logpb.Entry{Event: joined(position + 1)})
		}
		time.Sleep(maxAge - time.Second)
		wantProgress(t, q, 0, 6)
		if q.Lost() != 5 {
			t.Errorf("lost through %d, want 5", q.Lost())
		}
		time.Sleep(2 * lastRetry)
		wantProgress(t, q, 0, 0)
		if q.Lost() != maxQueued+5 {
			t.Errorf("lost through %d, want all", q.Lost())
		}
	})
}

func TestASuccessorAnnouncesALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first, e := start(t, http.StatusOK, &logpb.Log{}, 0)
		first.Add(15, &logpb.Entry{Event: joined(2)})
		time.Sleep(time.Second)
		entry, _ := proto.Marshal(&logpb.Entry{Event: joined(0)})
		claim := &logpb.Claim{Epoch: 16}
		log := &logpb.Log{Room: "r", Claim: claim, First: 90, Records: []*logpb.Record{{Entry: entry}, {Claim: claim}}}
		second, err := first.sender.Resume(t.Context(), log, From{Notified: 2, Lost: 40})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		e.want("participant.joined", "events.lost", "participant.joined")
		wantProgress(t, second, 90, 0)
		if second.Lost() != 0 {
			t.Error("the loss is still owed")
		}
	})
}

// endedWithALoss returns the queue of a room that has ended, and whose events will all be given up.
func endedWithALoss(t *testing.T, sender *Sender) *Queue {
	q := resume(t, sender, &logpb.Log{}, 0)
	q.Add(7, &logpb.Entry{Event: joined(2)})
	q.Add(7, &logpb.Entry{Event: ended(3)})
	q.GiveUp(3)
	if q.Lost() != 2 {
		t.Errorf("lost through %d, want 2", q.Lost())
	}
	return q
}

func TestTheLossOfAnEndedRoomOutlivesItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, e := start(t, http.StatusBadGateway, &logpb.Log{}, 0)
		keeper, other := endedWithALoss(t, idle.sender), endedWithALoss(t, idle.sender)
		time.Sleep(maxAge + lossTimeout - time.Minute)
		if keeper.KeepsLosses(false) {
			t.Error("it gives up early on telling the app which room it was")
		}
		time.Sleep(2 * time.Minute)
		if !keeper.KeepsLosses(false) || keeper.Lost() == 0 {
			t.Fatal("a loss was handed over before any log had a committed mark")
		}
		if !keeper.KeepsLosses(true) || other.KeepsLosses(false) || other.Lost() != 0 || idle.KeepsLosses(true) {
			t.Error("it is not just one log that is held")
		}
		wantProgress(t, other, 3, 0)
		e.recover()
		time.Sleep(time.Minute)
		e.want("events.lost")
		if keeper.KeepsLosses(true) {
			t.Error("the log is still held")
		}
	})
}

func TestWhoeverLoadsAMarkedLogAnnouncesTheLossOfAllRooms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, e := start(t, http.StatusBadGateway, &logpb.Log{}, 0)
		q, err := idle.sender.Resume(t.Context(), &logpb.Log{Room: "r"}, From{Ended: true, KeepsLosses: true})
		time.Sleep(time.Hour)
		if err != nil || !q.KeepsLosses(true) {
			t.Fatalf("the log is not held (%v)", err)
		}
		e.recover()
		time.Sleep(time.Minute)
		e.want("events.lost")
		if q.KeepsLosses(true) {
			t.Error("the log is still held")
		}
	})
}

func TestAStoreResetEndsARoomOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const era = 9 << 32
		zombie, e := start(t, http.StatusOK, &logpb.Log{Claim: &logpb.Claim{Epoch: era + 1}}, 0)
		owner := resume(t, zombie.sender, &logpb.Log{Claim: &logpb.Claim{Epoch: era + 2}}, 0)
		owner.Add(era+2, &logpb.Entry{Event: joined(5)})
		owner.StoreReset(nil)
		time.Sleep(time.Second)
		zombie.StoreReset(nil)
		time.Sleep(time.Second)
		next := resume(t, zombie.sender, &logpb.Log{}, 0)
		next.Add(10<<32+1, &logpb.Entry{Event: ended(2)})
		next.StoreReset(nil)
		time.Sleep(time.Second)
		e.want("participant.joined", "room.ended", "room.ended")
	})
}

func TestTheNextMeetingWaitsForTheEndOfOneThatTheStoreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const before, after = 9<<32 + 1, 10<<32 + 1
		old, e := start(t, http.StatusOK, &logpb.Log{Claim: &logpb.Claim{Epoch: before}}, 0)
		release := old.sender.Hold("r", before)
		next := resume(t, old.sender, &logpb.Log{Claim: &logpb.Claim{Epoch: after}}, 0)
		next.Add(after, &logpb.Entry{Event: joined(2)})
		time.Sleep(time.Minute) // The old owner is slow to hear of the reset.
		old.StoreReset(nil)
		release()
		time.Sleep(75 * time.Millisecond) // A request takes 50.
		e.want("room.ended")
		time.Sleep(time.Second)
		e.want("room.ended", "participant.joined")
		if left := old.sender.holds.before("r", after); left != nil {
			t.Error("a hold is left")
		}
	})
}

func TestNoBatchIsOverTheLimitWithItsEnvelope(t *testing.T) {
	for size := 500; size < 540; size++ {
		synctest.Test(t, func(t *testing.T) {
			q, e := start(t, http.StatusOK, &logpb.Log{}, 0)
			e.limit = maxBatchBytes
			for position := range uint64(300) {
				event := joined(position + 2)
				event.GetJoined().Name = strings.Repeat("x", size)
				q.Add(7, &logpb.Entry{Event: event})
			}
			time.Sleep(time.Minute)
			if handled := len(e.handled()); e.tooLarge > 0 || handled != 300 {
				t.Errorf("with names of %d bytes, %d requests were too large and %d events came", size, e.tooLarge, handled)
			}
		})
	}
}

func TestTheEndOfALargeMeetingBringsEverybodysSummaryOnceInRequestsThatFit(t *testing.T) {
	entry := &logpb.Entry{Event: &signalpb.Event{Position: 9}, EndedSessions: make([]*logpb.EndedSession, 3000)}
	for id := range uint32(3000) {
		entry.Summaries = append(entry.Summaries, &signalpb.Summary{Participant: id, Identity: strings.Repeat("\x01", 256)})
	}
	q := new(Queue)
	requests := q.requests([]Event{q.newNotice(typeEnded, 1, 1, entry)})
	lastID, seen := q.newNotice("participant.left", 1, 1, &logpb.Entry{Event: &signalpb.Event{Position: 8}}).Id, map[uint32]int{}
	for i, request := range requests {
		notice, isLast := request.Events[0], i == len(requests)-1
		if body, _ := encoding.Marshal(request); len(body) > maxBatchBytes || notice.Id <= lastID || (notice.Type == typeEnded) != isLast || notice.Stays.Omitted != 0 {
			t.Errorf("request %d has %d bytes, the type %s and the id %s after %s", i, len(body), notice.Type, notice.Id, lastID)
		}
		for _, summary := range notice.Stays.Summaries {
			seen[summary.Participant]++
		}
		lastID = notice.Id
	}
	if worst := requests[len(requests)-1].Events[0].Stays.Summaries[0]; len(seen) != 3000 || slices.Max(slices.Collect(maps.Values(seen))) != 1 || worst.Participant != 0 {
		t.Errorf("%d people have summaries, and room.ended begins with %d", len(seen), worst.Participant)
	}
}

func TestASuccessorSendsTheSummaryOfARecount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left := &signalpb.Event{Kind: &signalpb.Event_Left{Left: &signalpb.Leave{Participant: 1}}}
		first, _ := proto.Marshal(&logpb.Entry{Event: left, Summaries: []*signalpb.Summary{{Seconds: 10}}})
		recount, _ := proto.Marshal(&logpb.Entry{Detail: &logpb.Entry_Recount{Recount: &logpb.Recount{Position: 2, Summaries: []*signalpb.Summary{{Seconds: 30}}}}})
		records := []*logpb.Record{{Claim: &logpb.Claim{Epoch: 15}}, {Entry: first}, {Entry: recount}}
		_, app := start(t, http.StatusOK, &logpb.Log{Claim: records[0].GetClaim(), First: 1, Records: records}, 1)
		time.Sleep(time.Second)
		synctest.Wait()
		if len(app.got) != 1 || app.got[0].GetSummary().GetSeconds() != 30 {
			t.Errorf("the app is sent %v", app.got)
		}
	})
}
