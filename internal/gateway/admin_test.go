package gateway_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// try runs an operator's command, and returns all that it printed.
func (l *live) try(args ...string) (string, error) {
	out, err := l.Command(append(args, "--gateway", l.url, "--credentials", l.Credentials(credentials.Admin))...).CombinedOutput()
	return string(out), err
}

func (l *live) cli(args ...string) string {
	l.t.Helper()
	out, err := l.try(args...)
	if err != nil {
		l.t.Fatalf("%q: %v\n%s", args, err, out)
	}
	return out
}

func (l *live) log(process string) string {
	text, err := os.ReadFile(filepath.Join(l.Logs(), process+".log"))
	must(l.t, err)
	return string(text)
}

// curl makes a call such as "GET /v1/rooms". Headers come in pairs.
func (l *live) curl(signed, call, body string, headers ...string) (int, string) {
	l.t.Helper()
	method, path, _ := strings.Cut(call, " ")
	request, err := http.NewRequestWithContext(l.t.Context(), method, l.url+path, strings.NewReader(body))
	must(l.t, err)
	if signed != "" {
		request.Header.Set("Authorization", "Bearer "+signed)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(request)
	must(l.t, err)
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	must(l.t, err)
	return response.StatusCode, string(answer)
}

func contains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Errorf("no %q in:\n%s", part, text)
		}
	}
}

func TestEachRoomCommandIsALoggedChange(t *testing.T) {
	l := startLive(t, 1)
	const room, identity = "team/a b?", "..x/ada\x1b[2J"
	contains(t, l.cli("rooms", "create", room, "--metadata", "agenda"), "agenda", "w1")
	signed, err := l.Command("token", "--credentials", l.Credentials(credentials.Admin), "--room", room, "--identity", identity, "--attribute", "a=1;2").Output()
	must(t, err)
	ada := l.dial()
	ada.join(strings.TrimSpace(string(signed)), false)
	if roster := ada.attached().GetRoster(); roster.GetMetadata() != "agenda" || roster.GetParticipants()[0].GetAttributes()["a"] != "1;2" {
		t.Errorf("got %v", roster)
	}
	track := ada.publish()

	l.cli("rooms", "mute", room, strconv.Itoa(int(track)))
	ada.await(func(e *signalpb.Event) bool { return e.GetMuted().GetMuted() && e.GetMuted().GetTrack() == track })
	l.cli("rooms", "metadata", room, "minutes")
	ada.await(func(e *signalpb.Event) bool { return e.GetMetadata().GetValue() == "minutes" })
	l.cli("rooms", "attributes", room, identity, "hand=up", "a=")
	ada.await(func(e *signalpb.Event) bool { return e.GetAttributes().GetValues()["hand"] == "up" })
	l.cli("rooms", "send", room, "hello", "--topic", "chat", "--to", identity)
	ada.await(func(e *signalpb.Event) bool {
		return string(e.GetMessage().GetData()) == "hello" && e.GetMessage().GetTo() != 0
	})

	contains(t, l.cli("rooms"), room)
	contains(t, l.cli("rooms", "show", room), "minutes", `{"hand":"up"}`, `ada\x1b[2J`, "microphone")
	contains(t, l.cli("rooms", "log", room), "(created)", "opened", "joined", "published", "muted", "message")
	history := l.cli("rooms", "log", room, "--json")
	if strings.Contains(history, "secret") || strings.Contains(history, "fingerprint") {
		t.Errorf("the log shows credentials:\n%s", history)
	}
	contains(t, l.cli("status"), "1 ready", "s1")

	l.cli("rooms", "end", room)
	ada.closed(signalpb.Error_CODE_GONE)
	if ada.events[len(ada.events)-1].GetEnded() == nil {
		t.Errorf("her feed ended with %v", ada.events)
	}
	contains(t, l.cli("rooms", "show", room), "none is running")
	l.cli("rooms", "delete", room)
	if out, err := l.try("rooms", "show", room); err == nil {
		t.Errorf("the deleted room is shown:\n%s", out)
	}
	contains(t, l.cli("rooms", "create", room), room)
	contains(t, l.cli("rooms", "create", "..."), "...")
	contains(t, l.cli("rooms", "show", "..."), "...")
}

func TestTheAdminAPIGuardsItself(t *testing.T) {
	l := startLive(t, 1)
	l.enter("r", "ada")
	grants := token.Grants{Admin: true}
	admin, scoped := l.sign(token.Claims{AllRooms: true, Grants: grants}), l.sign(token.Claims{Room: "mine", Grants: grants})
	for _, c := range []struct {
		token, call, body string
		status            int
		says              string
	}{
		{"", "GET /v1/rooms", "", 401, "Bearer"},
		{admin[:len(admin)-8] + "AAAAAAAA", "GET /v1/rooms", "", 401, "signature"},
		{l.sign(token.Claims{AllRooms: true, Grants: grants, Expires: time.Now().Add(-time.Second)}), "GET /v1/status", "", 401, "expired"},
		{l.sign(token.Claims{Room: "r", Identity: "mod", Grants: token.Grants{Moderate: true}}), "DELETE /v1/rooms/r", "", 403, "admin grant"},
		{scoped, "DELETE /v1/rooms/r", "", 403, "only for the room"},
		{scoped, "POST /v1/rooms", `{"name": "r", "metadata": "x"}`, 403, "only for the room"},
		{scoped, "GET /v1/rooms", "", 403, "only for the room"},
		{scoped, "PUT /v1/workers/w1/drain", "", 403, "only for the room"},
		{scoped, "POST /v1/rooms", "\uFEFF{\"name\": \"mine\"}\r\n", 200, `"name": "mine"`},
		{scoped, "GET /v1/rooms/mine/log?from=1", "", 200, `"cause": "created"`},
		{admin, "GET /v1/nothing", "", 404, "has no GET"},
		{admin, "GET /v1/rooms/missing", "", 404, "no such room"},
		{admin, "DELETE /v1/rooms/missing", "", 404, "no such room"},
		{admin, "GET /v1/rooms/%ff", "", 400, "UTF-8"},
		{admin, "GET /v1/rooms/r/log?from=x", "", 400, "position"},
		{admin, "POST /v1/rooms", `{"title": "x"}`, 400, "title"},
		{admin, "POST /v1/rooms", `{"name": "x/../r"}`, 400, "next to a slash"},
		{admin, "GET /v1/rooms/-/participants/-?room=r&identity=ada", "", 200, `"identity": "ada"`},
		{scoped, "DELETE /v1/rooms/-?room=r", "", 403, "only for the room"},
		{scoped, "DELETE /v1/rooms/mine?room=r", "", 400, "in that name's place"},
		{admin, "DELETE /v1/rooms/-?room=", "", 400, "not empty"},
		{admin, "POST /v1/rooms/r/messages?to=ada", `{"text": "private"}`, 400, "takes no parameter"},
		{admin, "DELETE /v1/rooms/r?lfe=1", "", 400, "takes no parameter"},
		{admin, "DELETE /v1/rooms/r?identity=ada", "", 400, "takes no parameter"},
		{admin, "GET /v1/rooms/r?life=1", "", 400, "takes no parameter"},
		{admin, "DELETE /v1/rooms/r?life=0", "", 400, "life"},
		{admin, "POST /v1/rooms/r/tracks/99/mute", "", 404, "no track 99"},
		{admin, "DELETE /v1/rooms/r/participants/bob", "", 200, "barred"},
		{admin, "PATCH /v1/rooms/r/participants/bob/grants", `{"publish": false}`, 404, "bob"},
		{admin, "DELETE /v1/rooms/r/participants/..", "", 400, "%2E"},
		{admin, "PATCH /v1/rooms/r/participants/ada/attributes", `{"a": 1}`, 400, "string"},
		{admin, "PATCH /v1/rooms/r/participants/ada/attributes", `{"a": null}`, 200, "attributes"},
		{admin, "PUT /v1/rooms/r/metadata", `{"value": "` + strings.Repeat("x", 20<<10) + `"}`, 413, "limit of 16384"},
		{admin, "PUT /v1/rooms/r/metadata", strings.Repeat(" ", 200<<10), 413, "at most"},
		{admin, "PUT /v1/workers/w9/drain", "", 404, "w9"},
	} {
		if status, answer := l.curl(c.token, c.call, c.body); status != c.status || !strings.Contains(answer, c.says) {
			t.Errorf("%s: got %d %s", c.call, status, answer)
		}
	}
	eventually(t, func() bool { return strings.Contains(l.log("g1"), "/v1/workers/w9/drain") })
	if log := l.log("g1"); strings.Contains(log, admin) || !strings.Contains(log, "admin call") {
		t.Errorf("the gateway logged:\n%s", log)
	}
}

func TestACommandTakesEffectOnceAcrossOwners(t *testing.T) {
	l := startLive(t, 2)
	ada, admin := l.enter("r", "ada"), l.sign(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})
	must(t, l.Process(ada.last.GetWorker()).Pause())
	send := func(text string, headers ...string) *signalpb.Event {
		status, answer := l.curl(admin, "POST /v1/rooms/r/messages", `{"text": "`+text+`"}`, headers...)
		var event signalpb.Event
		if status != http.StatusOK || protojson.Unmarshal([]byte(answer), &event) != nil || event.GetPosition() == 0 {
			t.Fatal(status, answer)
		}
		return &event
	}
	once := send("once", "Idempotency-Key", "k")
	if repeat := send("once", "Idempotency-Key", "k"); repeat.GetPosition() != once.GetPosition() || string(once.GetMessage().GetData()) != "once" {
		t.Errorf("the repeat got %v after %v", repeat, once)
	}
	for _, want := range []*signalpb.Event{once, send("last")} {
		if got := ada.await(func(e *signalpb.Event) bool { return e.GetMessage() != nil }); !proto.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	contains(t, l.cli("rooms", "log", "r"), " failed)")
}

func TestDrainingAWorker(t *testing.T) {
	l := startLive(t, 2)
	ada := l.enter("r", "ada")
	owner := ada.last.GetWorker()
	contains(t, l.cli("workers", "drain", owner), "draining")
	successor := ada.attached().GetWorker()
	if successor == owner {
		t.Fatal("the room did not move")
	}

	out, err := l.try("workers", "drain", successor, "--deadline", "500ms")
	contains(t, out, "missed its deadline", "1 rooms")
	if err == nil {
		t.Error("a drain with nowhere to go succeeded")
	}
	ada.quiet()
	l.cli("workers", "drain", "--undo", successor, owner)
	if out := l.cli("workers", "--json"); strings.Count(out, `"state": "ready"`) != 2 {
		t.Errorf("after the undo: %s", out)
	}
}

func TestACordonOutlastsRestartsUntilItIsUndone(t *testing.T) {
	l := startLive(t, 2)
	ada := l.enter("r", "ada")
	bad := l.Process(ada.last.GetWorker())
	l.cli("workers", "drain", "--cordon", bad.Name)
	for _, p := range []*cluster.Process{bad, l.Process("s1")} {
		must(t, p.Drain())
		must(t, p.Restart(t.Context()))
	}
	must(t, l.Process("s1").Ready(t.Context()))
	eventually(t, func() bool { return strings.Contains(l.readiness(bad), "cordoned") })
	states := func(want string) func() bool {
		return func() bool { out, _ := l.try("status"); return strings.Contains(out, want) }
	}
	eventually(t, states("1 ready, 1 draining"))
	for i := range 4 {
		if got := l.enter(strconv.Itoa(i), "bob").last.GetWorker(); got == bad.Name {
			t.Fatalf("a new room went to %s", got)
		}
	}
	l.cli("workers", "drain", "--undo", bad.Name)
	eventually(t, states("2 ready, 0 draining"))
	must(t, bad.Ready(t.Context()))
	if out, err := l.try("workers", "drain", "--cordon", "not running", bad.Name); err == nil || !strings.Contains(out, "no live worker") {
		t.Errorf("a cordon of a name that nobody has: %v, %s", err, out)
	}
	eventually(t, states("1 ready, 1 draining"))
	l.cli("workers", "drain", "--undo", "not running")
	for _, c := range []struct{ flag, then string }{{"--undo", "2 ready, 0 draining"}, {"--deadline=1m", "1 ready, 1 draining"}} {
		if out, err := l.try("workers", "drain", c.flag, "not running", bad.Name); err == nil || !strings.Contains(out, "no live worker") {
			t.Errorf("%s with a name that nobody has: %v, %s", c.flag, err, out)
		}
		eventually(t, states(c.then))
	}
}

// readiness returns what a process's /readyz says.
func TestAWorkerThatNoGatewayReachesIsNotReadyAndGetsNoDrain(t *testing.T) {
	l := startLive(t, 1)
	l.enter("r", "ada")
	good := l.Processes(cluster.Worker)[0]
	closed, err := net.Listen("tcp", "127.0.0.1:0") // It accepts nothing.
	must(t, err)
	defer closed.Close()
	ops := clustertest.FreeAddress(t)
	worker := l.Command("worker", "--name", "walled", "--credentials", l.Credentials(credentials.Worker), "--store", l.Process("s1").Listen.String(),
		"--listen", "127.0.0.1:0", "--advertise", closed.Addr().String(), "--media", "127.0.0.1:0", "--loops", "1", "--ops", ops.String())
	must(t, worker.Start())
	defer func() { _, _ = worker.Process.Kill(), worker.Wait() }()
	walled := &cluster.Process{Ops: ops}

	out, err := l.try("workers", "drain", good.Name, "--deadline", "4s")
	if err == nil || !strings.Contains(out, "1 rooms with 1 participants left, waiting because no other worker is ready") {
		t.Errorf("the drain: %v, %s", err, out)
	}
	if says := l.readiness(walled); !strings.Contains(says, "gateways cannot reach") {
		t.Errorf("its /readyz says %q", says)
	}
}
