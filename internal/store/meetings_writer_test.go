package store

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/room"
	roomreplica "github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// Never replace an archive in testdata/meetings. To add one for a release, run this in its checkout:
//
//	go test ./internal/store -run WriteMeetings -store.meetings testdata/meetings/COMMIT.zip
var meetingsPath = flag.String("store.meetings", "", "where TestWriteMeetings writes an archive")

var (
	attendee  = token.Grants{Publish: true, Subscribe: true}
	moderator = token.Grants{Publish: true, Subscribe: true, Moderate: true}
)

func TestWriteMeetings(t *testing.T) {
	if *meetingsPath == "" {
		t.Skip("needs -store.meetings")
	}
	app := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	t.Cleanup(app.Close)
	secret := filepath.Join(t.TempDir(), "secret")
	check(os.WriteFile(secret, bytes.Repeat([]byte("s"), 32), 0o600))
	webhooks := map[cluster.Role][]string{cluster.Worker: {"--webhook-url", app.URL, "--webhook-secret-file", secret}}
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 2, Args: webhooks})
	node := c.Processes(cluster.Store)[0]
	var packed bytes.Buffer
	w := &meetingsWriter{
		shard: newShard(t, []string{node.Listen.String()}, c.Credentials), cluster: c, archive: zip.NewWriter(&packed),
		joins: map[string][]*sentJoin{}, calls: map[string][]keyedCall{},
	}
	w.join("deleted", "ada", moderator, nil)
	w.call("DELETE", "deleted", "", "")
	w.holdLesson()

	for _, name := range []string{"running", "ended", "again", "old-clients"} {
		w.holdMeeting(name)
	}
	w.comeAndGo("crowd")
	w.join("clock", "ahead", attendee, nil)
	w.join("clock", "ada", attendee, nil)
	w.call("DELETE", "clock/participants/ada", "", "")
	w.save("meetings")
	w.moveRooms()
	for _, name := range []string{"ended", "again", "old-clients"} {
		w.call("DELETE", name, "", "end")
	}
	w.save("ends")
	w.join("again", "ada", moderator, nil)
	w.join("old-clients", "old client ola", moderator, withoutAge)
	time.Sleep(25 * time.Second) // Together with await's own limit, this outlasts the 30 s that each of these takes.
	w.await("a snapshot and a time-out", func() bool {
		log := w.read("running")
		return log.GetSnapshot() != nil && must(roomreplica.Load(log)).Identified("timed out") == nil
	})
	w.join("running", "late", moderator, nil)
	w.save("snapshots")

	w.breakLogs(node)
	w.restoreDisk(node)

	w.killWorkers()
	w.await("the verdicts", func() bool {
		return !slices.ContainsFunc(w.inspect().GetWorkers(), func(w *clusterpb.WorkerStatus) bool { return !w.GetFailed() })
	})
	w.save("final")
	check(node.Kill())
	<-node.Exited()
	parent := t.TempDir()
	check(os.CopyFS(filepath.Join(parent, "data"), os.DirFS(node.Disk())))
	check(errors.Join(w.archive.AddFS(os.DirFS(parent)), w.archive.Close()))
	check(os.WriteFile(*meetingsPath, packed.Bytes(), 0o600))
}

// meetingsWriter plays meetings on a real cluster, and records what its clients send.
type meetingsWriter struct {
	*shard
	cluster *cluster.Cluster
	archive *zip.Writer
	saves   int
	calls   map[string][]keyedCall

	// mu guards joins, and what they point to.
	mu    sync.Mutex
	joins map[string][]*sentJoin
}

// holdMeeting makes each kind of decision about people, and leaves the room locked with guests waiting.
func (w *meetingsWriter) holdMeeting(name string) {
	var edit func(*signalpb.Join)
	prefix := ""
	if name == "old-clients" {
		edit, prefix = withoutAge, "old client "
	}
	join := func(identity string, grants token.Grants) *client.Client {
		return w.join(name, prefix+identity, grants, edit)
	}
	person := func(identity string) string { return name + "/participants/" + prefix + identity }
	wait := func(r *client.Request) { check(r.Wait(w.Context())) }

	ada, bob := join("ada", moderator), join("bob", attendee)
	camera, published := ada.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
	wait(published)
	wait(bob.Subscribe(0, camera.ID(), 0))
	microphone, published := bob.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
	wait(published)
	for at := time.Duration(0); at < time.Second; at += 20 * time.Millisecond {
		check(microphone.Write(client.Sample{Data: []byte("some opus"), Time: at, Level: 20}))
		time.Sleep(20 * time.Millisecond)
	}
	wait(ada.Mute(microphone.ID()))
	wait(ada.SendMessage(bob.Session().Participant, "chat", []byte("private")))
	w.call("PATCH", person("bob")+"/grants", `{"screen": false}`, "")
	w.call("PATCH", person("bob")+"/attributes", `{"badge": "speaker"}`, "")
	join("timed out", attendee).Close()
	wait(bob.SetAttributes(map[string]string{"hand": "raised"}))
	join("recorder", token.Grants{Subscribe: true, Hidden: true})
	w.call("PUT", name+"/metadata", `{"value": "agenda"}`, "metadata")
	w.call("POST", name+"/messages", `{"topic": "chat", "text": "hello"}`, "message")

	demoted := join("demoted", moderator)
	w.call("PATCH", person("demoted")+"/grants", `{"moderate": false, "camera": false}`, "demotion")
	w.call("PATCH", person("demoted")+"/attributes", `{"badge": "visitor"}`, "")
	wait(demoted.Leave())
	wait(join("left", attendee).Leave())
	w.call("DELETE", person("left"), "", "removal of somebody who has left")
	for _, identity := range []string{"removed", "readmitted"} {
		join(identity, attendee)
		w.call("DELETE", person(identity), "", "removal")
	}
	w.call("DELETE", name+"/removals/"+prefix+"readmitted", "", "")
	join("twice", attendee)
	join("twice", attendee)
	for range 2 {
		w.knock(name, prefix+"unanswered", attendee, edit, true)
	}

	w.call("PATCH", name+"/policy", `{"waiting_room": true, "max_participants": 20}`, "policy")
	for _, identity := range []string{"waiting", "admitted", "denied"} {
		w.knock(name, prefix+identity, attendee, edit, false)
	}
	w.call("POST", name+"/guests/"+prefix+"admitted/admit", "", "")
	w.call("POST", name+"/guests/"+prefix+"denied/deny", "", "denial")
	w.call("PATCH", name+"/policy", `{"locked": true}`, "")
	w.knock(name, "locked out", attendee, func(join *signalpb.Join) { join.Retry = true }, false)
}

// holdLesson moves pupils of whom something has been decided into a breakout, and one of them back. A hidden viewer comes and goes.
func (w *meetingsWriter) holdLesson() {
	for _, name := range []string{"lesson", "breakout"} {
		w.join(name, "teacher", moderator, nil)
	}
	check(w.join("lesson", "viewer", token.Grants{Subscribe: true, Hidden: true}, nil).Leave().Wait(w.Context()))
	for _, pupil := range []string{"stays out", "comes back"} {
		check(w.newClient("lesson", pupil, attendee, nil, false, false).Join(w.Context()))
		w.call("PATCH", "lesson/participants/"+pupil+"/grants", `{"screen": false}`, "")
		w.call("PATCH", "lesson/participants/"+pupil+"/attributes", `{"badge": "pupil"}`, "")
	}
	w.call("POST", "lesson/move", `{"to": "breakout", "identities": ["stays out", "comes back"]}`, "move")
	w.settle()
	w.call("PATCH", "breakout/participants/comes back/attributes", `{"badge": "speaker"}`, "")
	w.call("POST", "breakout/move", `{"to": "lesson", "identities": ["comes back"]}`, "")
	w.settle()
	for _, name := range []string{"lesson", "breakout"} {
		for _, pupil := range []string{"stays out", "comes back", "viewer"} {
			// Only the join's record is wanted, so that each moment is asked what would become of it.
			claims := token.Claims{Room: name, Identity: pupil, Grants: attendee, Issued: time.Now().Add(-time.Minute), Expires: time.Now().Add(time.Hour)}
			secret := sha256.Sum256([]byte(name + pupil))
			unsent := &signalpb.Join{Secret: secret[:room.SecretSize], AgeMs: new(uint32(0)), Transport: w.transport(name)}
			(&recordingConn{writer: w, claims: claims}).record(unsent)
		}
	}
}

// transport returns that of a room's first join.
func (w *meetingsWriter) transport(name string) *signalpb.Transport {
	w.mu.Lock()
	defer w.mu.Unlock()
	return decode(w.joins[name][0].Admission, &clusterpb.Admission{}).Transport
}

// comeAndGo has more people pass through a room than its state lists in full.
func (w *meetingsWriter) comeAndGo(name string) {
	w.join(name, "ada", moderator, nil)
	for i := range 1100 {
		identity := fmt.Sprint("passer ", i)
		p := w.newClient(name, identity, attendee, nil, i < 3 || i%500 == 0, true)
		check(p.Join(w.Context()))
		switch person := name + "/participants/" + identity; i {
		case 1:
			w.call("DELETE", person, "", "")
			continue
		case 2:
			w.call("PATCH", person+"/grants", `{"publish": false}`, "")
		}
		check(p.Leave().Wait(w.Context()))
	}
	w.call("PATCH", name+"/policy", `{"locked": true}`, "")
}

// moveRooms drains one worker into the other, and then kills that one.
func (w *meetingsWriter) moveRooms() {
	for i, fault := range []func(*cluster.Process) error{(*cluster.Process).Drain, (*cluster.Process).Kill} {
		owner := w.cluster.Process(w.read("running").GetClaim().GetOwner().GetName())
		check(errors.Join(fault(owner), owner.Restart(w.Context())))
		w.settle()
		w.save([]string{"drain", "crash"}[i])
	}
}

// breakLogs restarts the store once under workers that run on, and once while they die.
func (w *meetingsWriter) breakLogs(node *cluster.Process) {
	check(errors.Join(node.CutPower(), node.Restart(w.Context())))
	w.settle()
	w.save("store restart")
	check(node.CutPower())
	w.killWorkers()
	check(node.Restart(w.Context()))
	must(w.cluster.Add(cluster.Worker))
	w.await("a successor", func() bool { return w.read("running").GetClaim().GetOwner().GetName() == "w3" })
	w.settle()
	w.save("break")
}

// restoreDisk restores a disk that lacks a join, a removal and a whole meeting.
func (w *meetingsWriter) restoreDisk(node *cluster.Process) {
	check(node.SaveDisk())
	w.join("running", "lost", moderator, nil)
	w.call("DELETE", "running/participants/late", "", "")
	w.join("lost", "ada", moderator, nil)
	w.knock("running", "away", moderator, nil, true)
	lineage := w.read("running").GetClaim().GetLineage()
	check(errors.Join(node.Kill(), node.RollBackDisk(), node.Restart(w.Context())))
	w.await("a claim in the new history", func() bool { return w.read("running").GetClaim().GetLineage() != lineage })
	w.save("start of a history")
	w.settle()
	w.save("history")
}

// settle gives clients the time to come back. The archive records whatever they have done by then.
func (w *meetingsWriter) settle() { time.Sleep(4 * time.Second) }

func (w *meetingsWriter) killWorkers() {
	for _, worker := range w.cluster.Processes(cluster.Worker) {
		_ = worker.Kill() // Some are gone already.
	}
}

// rooms includes those whose meetings have ended, as long as they have a log.
func (w *meetingsWriter) rooms() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.joins)), func(name string) bool { return w.read(name) == nil })
}

// save adds a moment of each room to the archive.
func (w *meetingsWriter) save(name string) {
	w.saves++
	for _, roomName := range w.rooms() {
		// This log is large, and the later faults do to it what they do to the others.
		if roomName == "crowd" && w.saves > 1 && name != "history" && name != "final" {
			continue
		}
		log := w.read(roomName)
		for _, record := range log.GetRecords() {
			entry := decode(record.GetEntry(), &logpb.Entry{})
			if call := (keyedCall{entry.GetCommand(), entry.GetDigest()}); call.Digest != 0 && !slices.Contains(w.calls[roomName], call) {
				w.calls[roomName] = append(w.calls[roomName], call)
			}
		}
		state := must(roomreplica.Load(log))
		snapshot := &logpb.Log{Snapshot: must(proto.Marshal(state.Snapshot())), SnapshotPosition: state.Position()}
		w.mu.Lock()
		m := moment{
			Room: roomName, Now: time.Duration(time.Now().UnixNano()), Log: must(proto.Marshal(log)), Snapshot: must(proto.Marshal(snapshot)),
			Joins: w.joins[roomName], Calls: w.calls[roomName], Final: name == "final",
		}
		m.Answers = m.ask(state)
		file := must(w.archive.Create(fmt.Sprintf("moments/%02d %s, room %s", w.saves, name, roomName)))
		must(file.Write(must(json.MarshalIndent(m, "", " "))))
		w.mu.Unlock()
	}
}

// call makes an admin call under /v1/rooms, through the newest gateway.
func (w *meetingsWriter) call(method, path, body, key string) {
	gateways := w.cluster.Processes(cluster.Gateway)
	url := gateways[len(gateways)-1].URL() + "/v1/rooms/" + path
	request := must(http.NewRequestWithContext(w.Context(), method, url, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+must(w.cluster.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}})))
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	response, err := w.cluster.HTTPClient().Do(request)
	check(err)
	check(response.Body.Close())
	if response.StatusCode != http.StatusOK {
		w.Fatalf("%s %s: %s", method, path, response.Status)
	}
}

// withoutAge makes a join look like one from the first two releases' clients.
func withoutAge(join *signalpb.Join) { join.AgeMs, join.Previous, join.Life = nil, nil, 0 }

func (w *meetingsWriter) join(name, identity string, grants token.Grants, edit func(*signalpb.Join)) *client.Client {
	p := w.newClient(name, identity, grants, edit, true, false)
	check(p.Join(w.Context()))
	check(p.WaitMedia(w.Context()))
	return p
}

// knock starts a join that may wait or be refused.
func (w *meetingsWriter) knock(name, identity string, grants token.Grants, edit func(*signalpb.Join), withoutMedia bool) {
	p := w.newClient(name, identity, grants, edit, true, withoutMedia)
	go func() { _ = p.Join(w.Context()) }()
	time.Sleep(500 * time.Millisecond)
}

func (w *meetingsWriter) newClient(name, identity string, grants token.Grants, edit func(*signalpb.Join), recorded, withoutMedia bool) *client.Client {
	claims := token.Claims{Room: name, Identity: identity, Grants: grants, Issued: time.Now().Add(-time.Second).Truncate(time.Second)}
	if identity == "ahead" { // Its app's clock runs fast.
		claims.Issued = claims.Issued.Add(20 * time.Second)
	}
	claims.Expires = claims.Issued.Add(time.Hour)
	signed, gateways := must(w.cluster.Token(claims)), w.cluster.Gateways()
	slices.Reverse(gateways)
	cfg := client.Config{Gateways: gateways, Token: signed, VideoSlots: 1, RefreshToken: func(context.Context) (string, error) { return signed, nil }}
	if recorded {
		cfg.Dial = func(ctx context.Context, url string) (client.Conn, error) {
			conn, err := client.DialWebSocket(ctx, url, nil)
			return &recordingConn{Conn: conn, writer: w, claims: claims, edit: edit}, err
		}
	}
	if withoutMedia {
		cfg.Listen = func(client.Receiver) (client.Socket, error) { return client.ListenUDP(func([]byte, netip.AddrPort) {}) }
	}
	p := must(client.New(cfg))
	w.Cleanup(p.Close)
	return p
}

// recordingConn notes the joins that pass through a signalling connection.
type recordingConn struct {
	client.Conn
	writer *meetingsWriter
	claims token.Claims
	edit   func(*signalpb.Join)
	join   *sentJoin
}

func (c *recordingConn) Write(encoded []byte) error {
	message := decode(encoded, &signalpb.ClientMessage{})
	if join := message.GetJoin(); join != nil {
		if c.edit != nil {
			c.edit(join)
		}
		c.record(join)
	}
	return c.Conn.Write(must(proto.Marshal(message)))
}

func (c *recordingConn) record(join *signalpb.Join) {
	w := c.writer
	w.mu.Lock()
	defer w.mu.Unlock()
	joins := w.joins[c.claims.Room]
	if i := slices.IndexFunc(joins, func(j *sentJoin) bool { return bytes.Equal(j.Secret, join.Secret) }); i >= 0 {
		c.join = joins[i]
		return
	}
	admission := &clusterpb.Admission{
		Participant: &signalpb.Participant{Identity: c.claims.Identity}, Grants: c.claims.Grants.Proto(), Transport: join.Transport,
		IssuedUs: c.claims.Issued.UnixMicro(), ExpiresUs: c.claims.Expires.UnixMicro(), TakesMissed: join.AgeMs != nil,
	}
	if join.AgeMs != nil {
		admission.AskedUs = time.Now().UnixMicro()
	}
	c.join = &sentJoin{Name: fmt.Sprintf("%s (join %d)", c.claims.Identity, len(joins)), Secret: join.Secret, Admission: must(proto.Marshal(admission))}
	w.joins[c.claims.Room] = append(joins, c.join)
}

func (c *recordingConn) Read() ([]byte, error) {
	encoded, err := c.Conn.Read()
	message := decode(encoded, &signalpb.ServerMessage{})
	c.writer.mu.Lock()
	defer c.writer.mu.Unlock()
	if attached := message.GetAttached(); attached.GetRoster() != nil && c.join != nil {
		c.join.Participant, c.join.Life = attached.Participant, attached.Roster.Life
		c.join.Epoch, c.join.Position = message.Epoch, attached.Roster.Position
	}
	return encoded, err
}
