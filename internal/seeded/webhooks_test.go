//go:build !race

package seeded

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// app takes webhooks in real time, beside a world that runs in virtual time.
type app struct {
	t   *testing.T
	mu  sync.Mutex
	got []string
	// era is that of the last notice about a room.
	era uint32
	// billed has the identities in the summaries of ends.
	billed []string
	// seconds is the length of the last of those.
	seconds uint32
	// joinIDs has the ids under which it was told of each identity's join.
	joinIDs map[string][]string
}

// listen has the workers post to a new app, from their next rooms on.
func (d *desk) listen(t *testing.T) *app {
	a, secret := &app{t: t, joinIDs: map[string][]string{}}, filepath.Join(t.TempDir(), "secret")
	server := httptest.NewServer(a)
	t.Cleanup(server.Close)
	orPanic(0, os.WriteFile(secret, []byte("a secret that the app has too"), 0o600))
	sender := orPanic(webhook.NewSender(server.URL, secret))
	d.w.every(ms, nil, func() {
		for _, sw := range d.w.Workers {
			if sw.Rooms() == 0 {
				sw.Webhooks = sender
			}
		}
	})
	d.w.Run(2 * ms)
	return a
}

func (a *app) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var m adminpb.Webhook
	orPanic(0, protojson.Unmarshal(body, &m))
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, notice := range m.Events {
		a.got = append(a.got, m.Room+":"+notice.Type)
		for _, summary := range notice.GetStays().GetSummaries() {
			a.billed, a.seconds = append(a.billed, summary.Identity), summary.Seconds
		}
		if joined := notice.GetEvent().GetJoined(); joined != nil {
			a.joinIDs[joined.Identity] = append(a.joinIDs[joined.Identity], notice.Id)
		}
		if m.Room != "" {
			a.era = notice.Era
		}
	}
}

func (a *app) has(notice string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Contains(a.got, notice)
}

// idOfJoin waits for the nth notice of an identity's join, counted from 1.
func (a *app) idOfJoin(identity string, nth int) (id string) {
	a.t.Helper()
	a.waitUntil("the join of "+identity, func() bool {
		a.mu.Lock()
		defer a.mu.Unlock()
		if ids := a.joinIDs[identity]; len(ids) >= nth {
			id = ids[nth-1]
		}
		return id != ""
	})
	return id
}

func (a *app) waitUntil(what string, done func() bool) {
	a.t.Helper()
	for end := time.Now().Add(20 * time.Second); !done(); time.Sleep(ms) {
		if time.Now().After(end) {
			a.t.Fatal("it waited in vain for ", what)
		}
	}
}

// settle waits until the room's owner owes the app nothing.
func (a *app) settle(d *desk) {
	a.t.Helper()
	queue := d.owner().Owner(d.room, d.claim().Epoch).Status().Webhooks
	a.waitUntil("the deliveries", func() bool {
		_, owed := queue.Progress()
		return owed == 0 && queue.Lost() == 0
	})
}

// crashWithoutHistory kills the owner, and keeps the history from its successors until send is called.
func (d *desk) crashWithoutHistory() (send func()) {
	d.move(func(owner *Worker) {
		owner.Kill()
		send = d.withholdHistory()
	})
	return send
}

// withholdHistory keeps the history from all workers until send is called.
func (d *desk) withholdHistory() (send func()) {
	storeIsBusy := true
	for _, sw := range d.w.Workers {
		sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
			if m.GetHistory() == nil || !storeIsBusy {
				sw.FromStore(shard, m)
			}
		}
	}
	return func() {
		storeIsBusy = false
		o := d.owner().Owner(d.room, d.claim().Epoch)
		d.w.Until(func() bool { return o.Status().WholeLog })
	}
}

func TestWebhooksThatTheStoreDropsWithTheHistoryAreAnnounced(t *testing.T) {
	atDesk(t, func(d *desk) {
		sender := d.join(d.admission("sender")) // Its first owner delivers nothing.
		for range 30 {
			sender.submit(messageOf(room.MaxMessage))
		}
		d.w.Run(owner.MinSnapshotInterval + 2*owner.TickInterval)
		a := d.listen(t)
		sendHistory := d.crashWithoutHistory()
		for sender = sender.resume(); d.w.Store.table.Room(d.room).First() == 1 && d.w.Now < 5*time.Minute; d.w.Run(30 * ms) {
			sender.submit(messageOf(room.MaxMessage))
		}
		// The owner that had the history dropped never learns of it.
		d.move((*Worker).Kill)
		sendHistory()
		a.settle(d)
		expect(t, "the loss is announced", a.has("desk:events.lost"), true)
	})
}

// Version 2 trimmed its logs with no note that nothing in them was owed.
func TestALogThatAnOldVersionTrimmedAnnouncesOnlyALaterLoss(t *testing.T) {
	for name, lost := range map[string]bool{"the history is kept": false, "the store drops it": true} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				a, s := d.listen(t), d.w.Store
				sendHistory := d.withholdHistory()
				s.betweenLeaders(func() { s.commitChange(d.trimmedAtVersion2) })
				expect(t, "the version", d.version(), version.Current)
				sender, first := d.join(d.admission("sender")), s.table.Room(d.room).First()
				for ; lost && s.table.Room(d.room).First() == first && d.w.Now < 5*time.Minute; d.w.Run(30 * ms) {
					sender.submit(messageOf(room.MaxMessage))
				}
				d.move((*Worker).Kill)
				sendHistory()
				a.settle(d)
				expect(t, "a loss is announced", a.has("desk:events.lost"), lost)
			})
		})
	}
}

// trimmedAtVersion2 makes such a log, with more history than a new owner is sent.
func (d *desk) trimmedAtVersion2(b *roomlog.PendingBatch) {
	owner := d.w.Workers[0].self
	log := &logpb.Log{First: 1, Claim: b.Claim(d.room, owner, logpb.Claim_CAUSE_CREATED)}
	message := &signalpb.Event{Kind: &signalpb.Event_Message{Message: messageOf(8 << 10).GetMessage()}}
	entries := append([][]byte{mustMarshal(room.Open(2))}, slices.Repeat([][]byte{mustMarshal(&logpb.Entry{Event: message})}, 20)...)
	log.Records = []*logpb.Record{{Claim: log.Claim}}
	for _, entry := range entries {
		log.Records = append(log.Records, &logpb.Record{Entry: entry})
	}
	state, writer := orPanic(replica.Load(log)), roomlog.Writer{Room: d.room, Epoch: log.Claim.Epoch, Worker: owner.Id}
	orPanic(b.Append(writer, 2, entries, roomlog.Traits{Version: 2}))
	orPanic(0, b.Snapshot(writer, state.Position(), mustMarshal(state.Snapshot()), 10))
	b.PutClaim(d.room, &logpb.Claim{Owner: owner, Cause: logpb.Claim_CAUSE_RELEASED, Lineage: d.w.Store.lineage})
}

func TestAQuietRoomRestsAndItsSuccessorAnnouncesNoLoss(t *testing.T) {
	atDesk(t, func(d *desk) {
		a := d.listen(t)
		ada := d.join(d.admission("ada"))
		a.settle(d)
		d.w.Run(2 * owner.TickInterval)
		ada.ask(`message {}`)
		d.w.Run(owner.SnapshotInterval + owner.TickInterval)
		end := d.w.Store.table.Room(d.room).End
		d.w.Run(owner.RetentionWindow + 2*owner.SnapshotInterval)
		expect(t, "the log's end", d.w.Store.table.Room(d.room).End, end)
		expect(t, "the log is trimmed", d.log().First > end, true)
		d.move((*Worker).Kill)
		d.join(d.admission("bob"))
		a.settle(d)
		expect(t, "a loss is announced", a.has("desk:events.lost"), false)
	})
}

func TestALogThatKeepsOthersLossesOutlivesItsOwner(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.join(d.admission("ada"))
		o := d.owner().Owner(d.room, d.claim().Epoch)
		o.Propose(&logpb.Entry{Detail: &logpb.Entry_KeepsLosses{KeepsLosses: true}})
		d.w.Run(owner.SnapshotInterval + owner.TickInterval)
		d.admin(`end {}`)
		a := d.listen(t)
		d.move((*Worker).Kill)
		a.waitUntil("the notice for all rooms", func() bool { return a.has(":events.lost") })
		a.waitUntil("the log to go", func() bool { d.w.Run(time.Second); return d.claim() == nil })
	})
}

// No server outlives the restore, and her ticket is from before the copy.
func TestALossThatOnlyAResumeShowsIsAnnounced(t *testing.T) {
	atDesk(t, func(d *desk) {
		a := d.listen(t)
		ada := d.arrive(d.asking("ada"))
		restore := d.backUp()
		d.arrive(d.asking("bo"))
		resume := ada.ticketed()
		a.settle(d)
		restore()
		d.w.Run(6 * time.Second)
		if code := d.arrive(resume).closed.GetCode(); code != codeRejoin {
			t.Fatalf("her resume gets %v", code)
		}
		d.w.Store.term.TellStandings() // The simulated leader does not, as a rule.
		d.w.Run(2 * owner.TickInterval)
		a.waitUntil("the notice for all rooms", func() bool { return a.has(":events.lost") })
	})
}

// A change of shards has lifted the epochs above the era.
func TestWebhooksEraRisesOnlyWithANewEra(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.foundAtPreviousVersion()
		s, a := d.w.Store, d.listen(t)
		commit := func(change func(*roomlog.PendingBatch)) { s.betweenLeaders(func() { s.commitChange(change) }) }
		shown := func() uint32 {
			d.arrive(d.asking("ada"))
			a.settle(d)
			a.mu.Lock()
			defer a.mu.Unlock()
			return a.era
		}
		commit(func(b *roomlog.PendingBatch) { b.Header.Floor = uint64(epochs.FirstEpoch(5)) })
		expect(t, "before the upgrade is finished", shown(), 1)
		commit(func(b *roomlog.PendingBatch) { b.Header.Upgrade() })
		s.term.TellStandings() // The simulated leader does not, as a rule. So this one is stale in the new era.
		expect(t, "after it", shown(), 1)
		d.backUp()()
		expect(t, "in a new generation", shown(), 1)
		d.newEra(false)
		expect(t, "in a new era", shown(), s.table.Header().Era)
	})
}

func TestAnOwnerThatHearsTooLateOfANewEraStillBillsItsSessions(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.w.Store.skipsRoll = true
		a := d.listen(t)
		d.arrive(d.asking("ada"))
		a.settle(d)
		d.beginEraOn(nil)
		a.waitUntil("the end", func() bool { return a.has(d.room + ":room.ended") })
		a.mu.Lock()
		defer a.mu.Unlock()
		expect(t, "the summaries", strings.Join(a.billed, " "), "ada")
	})
}
