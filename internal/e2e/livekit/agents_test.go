//go:build faults

package livekit

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/token"
)

// A bot is in the room within dispatchBound of its dispatch, and its successor within replaceBound of its crash.
const dispatchBound, replaceBound = time.Second, 5 * time.Second

// agentServer is @livekit/agents with the bot of js/agent.ts.
type agentServer struct {
	*guest
	machine *standstill.Watcher
}

// bot is one of its processes, once that has joined.
type bot struct {
	at                                time.Time
	pid                               int
	identity, room, metadata, subject string
}

// serve returns once the server has a process that is ready for a job.
func (s *studio) serve(url string, key token.Key, name string, jobType livekitpb.Job_Type) agentServer {
	s.Helper()
	registered := func() float64 {
		return s.total("lantern_gateway_agent_servers", s.cluster.Processes(cluster.Gateway)...)
	}
	before := registered()
	a := agentServer{s.run("the agent's server", "setsid", "env",
		"LIVEKIT_URL="+url, "LIVEKIT_API_KEY="+key.ID, "LIVEKIT_API_SECRET="+string(key.Secret),
		"AGENT_NAME="+name, fmt.Sprint("AGENT_TYPE=", int(jobType)), fmt.Sprint("AGENT_PORT=", clustertest.FreeAddress(s.TB).Port()),
		"node", "js/dist/agent.js", "start"), standstill.Watch(s.TB)}
	a.warm()
	s.await("the registration", func() bool { return registered() > before })
	return a
}

// warm waits until the server has a spare process.
func (a agentServer) warm() { a.sees(time.Time{}, len(a.all("bot"))+1, "ready") }

// next returns the first bot to join since a time, which must be within a bound, less the time for which the machine stood still.
func (a agentServer) next(what string, from time.Time, bound time.Duration) (b bot) {
	a.Helper()
	a.sees(from, 1, "bot")
	l := a.since(from, "bot")[0]
	_, err := fmt.Sscan(l.text, &b.pid, &b.identity, &b.room, &b.metadata, &b.subject)
	a.check(err)
	b.at = l.at
	a.Logf("%s: a bot has joined after %v", what, b.at.Sub(from).Round(time.Millisecond))
	if took := b.at.Sub(from) - standstill.Total(a.machine.Cores().Within(from, b.at)); took > bound {
		a.Errorf("%s: that is over %v", what, bound)
	}
	a.warm()
	return b
}

func (s *studio) app(url string, key token.Key) app {
	a := app{s.run("the app", "node", "js/dist/app.js", url, key.ID, string(key.Secret), fmt.Sprint(clustertest.FreeAddress(s.TB).Port()))}
	a.gets("listRooms")
	return a
}

// captions waits until a bot captions the host, and checks that it is the only one in the room.
func (s *studio) captions(b bot) {
	s.Helper()
	s.host.sees(time.Now(), 3, "data "+b.identity+" caption host")
	if all := s.host.Roster().Participants; len(all) != 2 {
		s.Errorf("the room has %v", all)
	}
}

func TestAnAgentsJobOutlivesItsBotItsGatewayAndItsWorker(t *testing.T) {
	t.Parallel()
	s := newStudio(t, relayed)
	url := s.proxy()
	server, a := s.serve(url, s.key(), "captions", livekitpb.Job_JT_ROOM), s.app(url, s.key())
	from := time.Now()
	var dispatch struct{ ID string }
	s.check(json.Unmarshal([]byte(a.gets(`createDispatch "studio", "captions", {"metadata": "de"}`, `"agentName":"captions"`)), &dispatch))
	first := server.next("a dispatch", from, dispatchBound)
	if first.room != roomName || first.metadata != "de" {
		t.Errorf("the job is %+v", first)
	}
	s.captions(first)
	a.gets(`getParticipant "studio", "`+first.identity+`"`, `"kind":"AGENT"`, `"lk.agent_name":"captions"`)

	s.handOff(kill)
	s.captions(first)
	gateway := s.serving(cluster.Gateway)
	s.check(gateway.Kill())
	time.Sleep(replaceBound)
	s.captions(first)
	s.revive(gateway)
	a.gets(`listDispatch "studio"`, dispatch.ID, "JS_RUNNING", `"attempts":1`, first.identity)

	from = time.Now()
	s.check(syscall.Kill(first.pid, syscall.SIGKILL))
	running := server.next("a bot's crash", from, replaceBound)
	s.captions(running)

	// One that wakes soon reads why it must stop. One that wakes after its ping's timeout tries to resume first.
	for _, longer := range []time.Duration{0, 3 * time.Second} {
		frozen := running
		from = time.Now()
		s.check(syscall.Kill(frozen.pid, syscall.SIGSTOP))
		running = server.next("a bot's freeze", from, replaceBound)
		time.Sleep(longer)
		s.check(syscall.Kill(frozen.pid, syscall.SIGCONT))
		server.sees(from, 1, fmt.Sprint("disconnected ", frozen.pid))
		if took := time.Since(running.at) - longer; took > replaceBound {
			t.Errorf("the bot that woke was told after %v", took)
		}
		s.captions(running)
		if late := s.host.since(running.at, "data "+frozen.identity); late != nil {
			t.Errorf("a bot that was replaced has sent %v", late)
		}
	}

	// One machine has the bot, its server and its gateway.
	spare, gateway := s.serve(url, s.key(), "captions", livekitpb.Job_JT_ROOM), s.serving(cluster.Gateway)
	group, err := syscall.Getpgid(running.pid)
	s.check(err)
	from = time.Now()
	s.check(syscall.Kill(-group, syscall.SIGKILL))
	s.check(gateway.Kill())
	last := spare.next("the crash of a bot, its server and its gateway", from, replaceBound)
	s.captions(last)

	from = time.Now()
	a.gets(fmt.Sprintf(`deleteDispatch %q, "studio"`, dispatch.ID))
	spare.sees(from, 1, fmt.Sprint("disconnected ", last.pid))
	a.gets(`listDispatch "studio"`, "[]")
}

func TestAgentsComeToEveryRoomOfTheirKeyOrByAToken(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	trial{t}.check(credentials.Init(folder))
	acme, err := credentials.AddAppKey(folder, "acme-*")
	trial{t}.check(err)
	s := newStudio(t, cluster.Config{Gateways: 2, Workers: 2, Relays: 1, Credentials: folder})
	everywhere, named := s.serve(s.url(), acme, "", livekitpb.Job_JT_ROOM), s.serve(s.url(), acme, "notes", livekitpb.Job_JT_PUBLISHER)
	a, operator := s.app(s.url(), acme), s.app(s.url(), s.key())
	operator.gets(`createDispatch "studio", "notes"`)
	a.gets(`createDispatch "studio", "notes"`, "failed unauthenticated", "acme-")

	// This bot has no media, so only its gateway can tell that it is alive.
	from := time.Now()
	a.gets(`createRoom {"name": "acme-1"}`)
	idle := everywhere.next("a new room", from, dispatchBound)

	ada := s.start(node, s.url(), strings.Trim(a.gets(`token "acme-2", "ada", "notes"`), `"`), "ada")
	ada.sees(time.Time{}, 1, "joined")
	hers := named.next("a token", from, timeout)
	if took := hers.at.Sub(ada.all("joined")[0].at); took > dispatchBound || idle.room != "acme-1" || hers.room+hers.metadata+hers.subject != "acme-2adaada" {
		t.Errorf("the bots are %+v, and %+v after %v", idle, hers, took)
	}
	ada.sees(time.Time{}, 3, "data "+hers.identity+" caption ada")
	a.gets(`sendData "acme-2", [0], 0, {"topic": "goodbye"}`)
	ada.sees(time.Time{}, 1, "left "+hers.identity)
	time.Sleep(replaceBound)
	a.gets(`listDispatch "acme-2"`, "JS_SUCCESS", "JT_PUBLISHER")
	a.gets(`listDispatch "acme-1"`, "JS_RUNNING", idle.identity)
	if all := slices.Concat(everywhere.all("bot"), named.all("bot")); len(all) != 2 {
		t.Errorf("the bots were %v", all)
	}
}
