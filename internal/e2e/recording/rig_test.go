//go:build faults

package recording

import (
	"cmp"
	"context"
	"errors"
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
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

const (
	// timeout only tells "slow" from "never".
	timeout = time.Minute
	// roomName would do harm in a path or a shell.
	roomName = "-rf /Übung $(x)"
)

// meeting is one room in a cluster of its own, with an app that takes webhooks, and a moderator who sees the full feed.
type meeting struct {
	testing.TB
	cluster *cluster.Cluster
	host    *client.Client
	// bucket is nil if the recorders write to a folder.
	bucket *bucket
	// cache has the recorders' spool.
	cache string

	mu      sync.Mutex
	notices []*adminpb.Notice
	// shown has every byte that the app's endpoint and the host were sent.
	shown []byte
}

func newMeeting(t testing.TB, cfg cluster.Config, b *bucket, recorderFlags ...string) *meeting {
	m := &meeting{TB: t, bucket: b, cache: t.TempDir()}
	app := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var hook adminpb.Webhook
		if body, err := io.ReadAll(r.Body); err == nil && protojson.Unmarshal(body, &hook) == nil {
			m.note(body, hook.Events)
		}
	}))
	t.Cleanup(app.Close)
	cfg.StoreNodes, cfg.Loops, cfg.Gateways, cfg.Workers = 1, cmp.Or(cfg.Loops, 1), cmp.Or(cfg.Gateways, 1), cmp.Or(cfg.Workers, 1)
	cfg.Args = map[cluster.Role][]string{
		cluster.Worker:   {"--webhook-url", app.URL, "--webhook-secret-file", write(t, "secret", strings.Repeat("secret", 6))},
		cluster.Recorder: append(b.flags(), recorderFlags...),
	}
	cfg.Env = append(cfg.Env, "XDG_CACHE_HOME="+m.cache)
	m.cluster = clustertest.Start(t, cfg)
	m.host = m.join("host", token.Grants{Moderate: true, FullFeed: true}, func(message *signalpb.ServerMessage) {
		encoded, _ := proto.Marshal(message)
		m.note(encoded, nil)
	})
	return m
}

func (m *meeting) note(sent []byte, notices []*adminpb.Notice) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.shown = append(m.shown, sent...)
	for _, notice := range notices {
		if len(m.notices) == 0 || notice.Id > m.notices[len(m.notices)-1].Id {
			m.notices = append(m.notices, notice)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t testing.TB, name, content string) string {
	path := filepath.Join(t.TempDir(), name)
	check(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func await(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for began := time.Now(); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > timeout {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func (m *meeting) deadline() context.Context {
	ctx, cancel := context.WithTimeout(m.Context(), timeout)
	m.Cleanup(cancel)
	return ctx
}

func (m *meeting) join(identity string, grants token.Grants, received func(*signalpb.ServerMessage), keys ...[]byte) *client.Client {
	signed, err := m.cluster.Token(token.Claims{Room: roomName, Identity: identity, Grants: grants})
	check(m, err)
	c, err := client.New(client.Config{Gateways: m.cluster.Gateways(), Token: signed, H264: true, VP9: true, EncryptionKeys: keys, Trace: client.Trace{Received: received}})
	check(m, err)
	m.Cleanup(c.Close)
	check(m, c.Join(m.deadline()))
	return c
}

// call tries again after a 503, as an app should. A gateway that has just woken has yet to hear the store.
func (m *meeting) call(method string, in, out proto.Message, path string) error {
	signed, err := m.cluster.Token(token.Claims{Room: roomName, Grants: token.Grants{Admin: true}})
	check(m, err)
	api := admin.Client{URL: m.cluster.Process("g1").URL(), Token: signed}
	await(m, "the admin API", func() bool {
		err = api.Call(m.Context(), method, path, in, out)
		refusal, refused := errors.AsType[*admin.Error](err)
		return !refused || refusal.Status != http.StatusServiceUnavailable
	})
	return err
}

func (m *meeting) start(wish *adminpb.StartRecording) (id string) {
	m.Helper()
	var r adminpb.Recording
	check(m, m.call(http.MethodPost, wish, &r, admin.Path("rooms", roomName, "recordings")))
	return r.Id
}

// record returns once a recording of each format is active.
func (m *meeting) record(formats ...string) (ids []string) {
	m.Helper()
	for _, format := range formats {
		wish := &adminpb.StartRecording{Format: format}
		if format != "tracks" {
			wish.Height = 360
		}
		ids = append(ids, m.start(wish))
	}
	m.awaitState("active", ids...)
	return ids
}

func (m *meeting) get(id string) *adminpb.Recording {
	m.Helper()
	r := new(adminpb.Recording)
	check(m, m.call(http.MethodGet, nil, r, admin.RecordingsPath(roomName, id)))
	return r
}

func (m *meeting) stop(ids ...string) {
	m.Helper()
	for _, id := range ids {
		check(m, m.call(http.MethodPost, nil, new(adminpb.Recording), admin.Path("rooms", roomName, "recordings", id, "stop")))
	}
}

// awaitState waits until the host is told that each recording has a state, or "" for none.
func (m *meeting) awaitState(state string, ids ...string) {
	m.Helper()
	for _, id := range ids {
		await(m, "the roster to show the state "+state, func() bool {
			told := slices.DeleteFunc(m.host.Roster().Recordings, func(r *signalpb.Recording) bool { return r.Id != id })
			return append(told, nil)[0].GetState() == state
		})
	}
}

// hooks returns the types of a recording's webhooks so far, and the recording in the last.
func (m *meeting) hooks(id string) (types string, last *adminpb.Recording) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, notice := range m.notices {
		if notice.Recording.GetId() == id {
			types, last = types+" "+strings.TrimPrefix(notice.Type, "recording."), notice.Recording
		}
	}
	return strings.TrimSpace(types), last
}

// awaitEnd returns a recording as its last webhook has it. Those that came must be the wanted ones.
func (m *meeting) awaitEnd(id, want string) (last *adminpb.Recording) {
	m.Helper()
	var types string
	await(m, "the end of a recording", func() bool {
		types, last = m.hooks(id)
		return last.GetState() == "finished" || last.GetState() == "failed"
	})
	types = strings.ReplaceAll(types, " updated", "")
	if types != want {
		m.Fatalf("the webhooks were %q, want %q. The last had %v", types, want, last)
	}
	return last
}

const unbroken = "starting active finishing finished"

func (m *meeting) awaitProblem(id, words string) {
	m.Helper()
	await(m, "a webhook with the problem "+words, func() bool {
		_, last := m.hooks(id)
		return strings.Contains(last.GetProblem(), words)
	})
}

func (m *meeting) storage() storage.Storage {
	if m.bucket != nil {
		return m.bucket.storage()
	}
	return storage.Folder(m.cluster.Recordings())
}

// folder returns one that has a recording's files as they are now.
func (m *meeting) folder(r *adminpb.Recording) string {
	if m.bucket != nil {
		return m.bucket.fetch(m, r.Location)
	}
	if filepath.Dir(filepath.Dir(r.Location)) != m.cluster.Recordings() {
		m.Fatalf("the recording is in %s", r.Location)
	}
	return r.Location
}

// handOff does something to the room's owner, and returns once the room has another.
func (m *meeting) handOff(fault func(*cluster.Process) error) {
	owner := m.host.Session().Worker
	check(m, fault(m.cluster.Process(owner)))
	await(m, "a new owner", func() bool { return m.host.Session().Worker != owner })
}

func (m *meeting) addRecorder() *cluster.Process {
	p, err := m.cluster.Add(cluster.Recorder)
	check(m, err)
	check(m, p.Ready(m.deadline()))
	return p
}
