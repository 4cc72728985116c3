package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// api makes an admin call that must get a status, and returns its answer without white space.
func (l *live) api(want int, call, body string, headers ...string) string {
	l.t.Helper()
	status, answer := l.curl(l.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}), call, body, headers...)
	if status != want {
		l.t.Fatalf("%s got %d, want %d: %s", call, status, want, answer)
	}
	return strings.Join(strings.Fields(answer), "")
}

func (l *live) expectLockedOut(room string) {
	l.t.Helper()
	c := l.dial()
	c.join(l.sign(token.Claims{Room: room, Identity: "stranger"}), true)
	c.closed(signalpb.Error_CODE_FORBIDDEN)
}

func TestARoomThatWasMadeAheadOfTimeKeepsItsSettings(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a meeting to end empty")
	}
	t.Parallel()
	l, a := startWithApp(t, 1)
	l.api(http.StatusOK, "POST /v1/rooms", `{"name": "r", "metadata": "agenda", "policy": {"locked": true}}`)
	a.await(t, "room.started")
	time.Sleep(30 * time.Second)
	a.await(t, "room.ended")
	// Its log goes, so no worker has it. The store then comes back from its disk alone.
	eventually(t, func() bool { return strings.Contains(l.cli("rooms", "saved", "--json"), `"expires": "2`) })
	store := l.Process("s1")
	a.mayLoseAll.Store(true) // A store of one node cannot tell its restart from a restore.
	must(t, store.CutPower())
	must(t, store.Restart(t.Context()))
	// Until the worker has found it again, no room can be placed.
	eventually(t, func() bool { out, _ := l.try("status"); return strings.Contains(out, "1 ready") })

	l.expectLockedOut("r")
	contains(t, l.api(http.StatusOK, "GET /v1/rooms/r", ""), `"idle":true`, `"locked":true`, `"metadata":"agenda"`)
	contains(t, l.api(http.StatusOK, "GET /v1/rooms", ""), `"rooms":[]`)
	l.api(http.StatusNotFound, "POST /v1/rooms/r/messages", `{"text": "hello"}`)
	l.api(http.StatusOK, "PATCH /v1/rooms/r/policy", `{"locked": false, "max_participants": 9}`)
	if roster := l.enter("r", "ada").last.GetRoster(); roster.GetMetadata() != "agenda" || roster.GetPolicy().GetMaxParticipants() != 9 {
		t.Errorf("the next meeting starts with %v", roster)
	}
	// Neither the stranger nor the change started a meeting.
	a.await(t, "room.started", "participant.joined")
}

func TestEndingAMeetingKeepsItsRoomAndDeletingDoesNot(t *testing.T) {
	t.Parallel()
	l, a := startWithApp(t, 1)
	contains(t, l.cli("rooms", "create", "r", "--metadata", "agenda", "--policy", "locked=true,empty_timeout=600"), "Saved policy", "empty_timeout=600")
	l.cli("rooms", "end", "r")
	a.await(t, "room.started", "room.ended")
	l.expectLockedOut("r")
	contains(t, l.cli("rooms", "show", "r"), "none is running", "agenda", "locked=true")
	contains(t, l.cli("rooms", "saved"), "agenda", "locked=true")
	l.api(http.StatusNotFound, "POST /v1/rooms/r/end", "")

	first := l.api(http.StatusOK, "DELETE /v1/rooms/r", "", "Idempotency-Key", "k")
	l.api(http.StatusNotFound, "GET /v1/rooms/r", "")
	l.api(http.StatusNotFound, "DELETE /v1/rooms/r", "")
	l.api(http.StatusNotFound, "PATCH /v1/rooms/r/policy", `{"locked": true}`)
	if roster := l.enter("r", "ada").last.GetRoster(); roster.GetMetadata() != "" || roster.GetPolicy() != nil {
		t.Errorf("after the deletion a meeting starts with %v", roster)
	}
	a.await(t, "room.started", "participant.joined")

	// Making a room saves it even in a meeting, and a repeat of the old deletion does not touch it.
	l.api(http.StatusOK, "POST /v1/rooms", `{"name": "r", "policy": {"locked": true}}`)
	if again := l.api(http.StatusOK, "DELETE /v1/rooms/r", "", "Idempotency-Key", "k"); again != first {
		t.Errorf("the repeat got %s, and the first try %s", again, first)
	}
	contains(t, l.api(http.StatusOK, "GET /v1/saved-rooms", ""), `"name":"r"`)
	contains(t, l.cli("rooms", "delete", "r"), "its meeting ended")
	l.api(http.StatusNotFound, "GET /v1/rooms/r", "")

	l.cli("rooms", "create", "once", "--temporary", "--policy", "locked=true")
	l.cli("rooms", "metadata", "once", "agenda")
	l.expectLockedOut("once")
	contains(t, l.api(http.StatusOK, "GET /v1/saved-rooms", ""), `"rooms":[]`)
	l.api(http.StatusRequestEntityTooLarge, "POST /v1/rooms", `{"name": "r", "policy": {"empty_timeout": 86401}}`)
	l.api(http.StatusBadRequest, "GET /v1/saved-rooms?page=7-0", "")
}

func TestTheListOfSavedRoomsComesInPagesAcrossShards(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{StoreNodes: 6, Gateways: 1, Workers: 1, Loops: 1})
	l := &live{c, t, c.Process("g1").URL()}
	var want, got []string
	for i := range 150 {
		want = append(want, fmt.Sprintf("room%03d", i))
		l.api(http.StatusOK, "POST /v1/rooms", fmt.Sprintf(`{"name": %q, "metadata": %q}`, want[i], strings.Repeat("x", 16_000)))
	}
	pages := 0
	for query := ""; query != "?page="; pages++ {
		var page struct {
			Rooms []struct{ Name string }
			Next  string `json:"next_page"`
		}
		must(t, json.Unmarshal([]byte(l.api(http.StatusOK, "GET /v1/saved-rooms"+query, "")), &page))
		for _, room := range page.Rooms {
			got = append(got, room.Name)
		}
		query = "?page=" + page.Next
	}
	slices.Sort(got)
	if pages < 2 || !slices.Equal(got, want) {
		t.Errorf("%d pages have %v", pages, got)
	}
}

func TestAStoreThatIsShortOfMemorySaysSoAndKeepsCallsGoing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 2, Loops: 1, Env: []string{"GOMEMLIMIT=112MiB"}})
	l := &live{c, t, c.Process("g1").URL()}
	ada, bob := l.enter("call", "ada"), l.enter("call", "bob")
	// On a slow machine, filling the store takes longer than a client may be silent.
	keepAlive := func() {
		for _, c := range []*caller{ada, bob} {
			c.send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Ping{Ping: &signalpb.Ping{}}})
			c.until(func(m *signalpb.ServerMessage) bool { return m.GetPong() != nil })
		}
	}
	everySecond := rate.Sometimes{Interval: time.Second}
	admin := l.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	bulk, status, answer := fmt.Sprintf(`{"text": %q}`, strings.Repeat("x", 16_000)), http.StatusOK, ""
	// An empty room would otherwise end after 30 s, and give its memory back.
	const lasting = `"policy": {"arrival_timeout": 3600, "empty_timeout": 3600}`
	for i := range 8 {
		l.api(http.StatusOK, "POST /v1/rooms", fmt.Sprintf(`{"name": "chat%d", %s}`, i, lasting))
	}
	for i := 0; i < 5000 && status == http.StatusOK; i++ {
		everySecond.Do(keepAlive)
		status, answer = l.curl(admin, fmt.Sprintf("POST /v1/rooms/chat%d/messages", i%8), bulk)
	}
	if status != http.StatusServiceUnavailable || !strings.Contains(answer, "short of memory") {
		t.Fatalf("the last message got %d: %.200s", status, answer)
	}
	// Each new room brings a sender who has yet to be heavy.
	status = http.StatusOK
	for i := 0; i < 1000 && status == http.StatusOK; i++ {
		everySecond.Do(keepAlive)
		status, answer = l.curl(admin, "POST /v1/rooms", fmt.Sprintf(`{"name": "more%d", %s, "temporary": true, "metadata": %q}`, i, lasting, strings.Repeat("x", 16_000)))
	}
	if status != http.StatusServiceUnavailable || !strings.Contains(answer, "short of memory") {
		t.Fatalf("the last room got %d: %.200s", status, answer)
	}
	newcomer := l.dial()
	newcomer.join(l.sign(token.Claims{Room: "new", Identity: "cy"}), false)
	contains(t, newcomer.closed(signalpb.Error_CODE_FULL).GetMessage(), "short of memory")

	// So does each newcomer to a running meeting, until the store takes none.
	message := &signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Data: make([]byte, 16_000)}}}
	for i := 0; ; i++ {
		everySecond.Do(keepAlive)
		visitor := l.dial()
		visitor.join(l.sign(token.Claims{Room: fmt.Sprint("chat", i%8), Identity: fmt.Sprint(i), Grants: token.Grants{Subscribe: true}}), false)
		first := visitor.next()
		if refusal := first.GetClosed(); refusal != nil || i == 1000 {
			contains(t, refusal.GetMessage(), "short of memory")
			break
		}
		for counter := range uint64(2) {
			visitor.request(&signalpb.Request{Counter: counter + 1, Attachment: first.GetAttached().GetAttachment(), Change: message})
		}
	}

	must(t, l.Process(ada.last.GetWorker()).Kill())
	ada.attached()
	bob.attached()
	if ada.publish() == 0 {
		t.Error("she cannot publish")
	}
	l.api(http.StatusOK, "DELETE /v1/rooms/call/participants/bob", "")
	l.api(http.StatusOK, "DELETE /v1/rooms/call", "")
}
