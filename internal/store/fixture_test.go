package store

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/room/joining"
	roomreplica "github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// Each archive in testdata holds a node's --data as a crash left it, in data/,
// and what the version that wrote it made of each room, in logs/ and states/.
// From format 5, saved.json has its saved rooms. Every later version must agree. Never replace one: add another, with
//
//	go test ./internal/store -run WriteFixture -store.fixture testdata/NAME.zip
var fixturePath = flag.String("store.fixture", "", "where TestWriteFixture writes an archive")

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func TestOpensTheDataOfEarlierVersions(t *testing.T) {
	paths := must(filepath.Glob("testdata/*.zip"))
	if len(paths) == 0 {
		t.Fatal("no fixtures")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive := must(zip.OpenReader(path))
			defer func() { _ = archive.Close() }()
			s, nodes := planLocal(t, 1, time.Minute)
			node := nodes["s1"]
			check(os.CopyFS(node.cfg.Member.Data, must(fs.Sub(archive, "data"))))
			for _, saved := range savedIn(archive).GetSaved() {
				if saved.GetExpiresUs() != 0 { // However old the archive is, the node starts a day before that.
					node.cfg.wallError = time.Until(time.UnixMicro(saved.GetExpiresUs())) - 24*time.Hour
				}
			}
			node.start(t)

			s.checkFixture(archive)
			if got := s.inspect().GetVersion(); got != version.Previous {
				t.Errorf("it is at version %d, so the last release could not run on it", got)
			}
			checkStored(t, node, strings.TrimPrefix(filepath.Base(path), "format-")[0]-'0')
		})
	}
}

// checkStored reads a node's batches after it has served. The archive's format must be among them, and the last release must be able to read them all.
func checkStored(t *testing.T, node *localNode, archived byte) {
	const compressed, lastReleased = 4, 5
	r, _ := node.restart(t)
	formats, table := map[byte]bool{}, roomlog.NewTable()
	for batch := must(r.batchlog.Next()); batch != nil; batch = must(r.batchlog.Next()) {
		check(table.Apply(batch))
		formats[batch[0]] = true
		if batch[0] == compressed {
			batch = must(s2.Decode(nil, batch[1:]))
		}
		if format := batch[0]; format > lastReleased || format == lastReleased && batch[1] > version.Previous {
			t.Fatalf("the last release could not read a batch that begins with %v", batch[:2])
		}
	}
	if !formats[archived] {
		t.Errorf("no batch has format %d", archived)
	}
	// The first releases stored no place, so the shard must have taken one from its gateway.
	if header := table.Header(); header.Place() != shardlist.Only || header.ListVersion == 0 {
		t.Errorf("the shard has the place %v, and the list {%v}", header.Place(), header.List())
	}
}

func (s *shard) checkFixture(archive fs.FS) {
	s.Helper()
	rooms := must(fs.ReadDir(archive, "logs"))
	if got := s.inspect().GetRooms(); len(got) != len(rooms) {
		s.Fatalf("want %d rooms, got %v", len(rooms), got)
	}
	if got, want := s.savedRooms(), savedIn(archive); !proto.Equal(got, want) {
		s.Errorf("the saved rooms are %v, want %v", got, want)
	}
	for _, file := range rooms {
		log := s.read(strings.TrimSuffix(file.Name(), ".json"))
		for folder, got := range contents(log) {
			want := got.ProtoReflect().New().Interface()
			if err := protojson.Unmarshal(must(fs.ReadFile(archive, folder+file.Name())), want); err != nil || !proto.Equal(got, want) {
				s.Errorf("%s%s: %v\n got %v\nwant %v", folder, file.Name(), err, got, want)
			}
		}
	}
}

func savedIn(archive fs.FS) *clusterpb.Shard {
	saved := new(clusterpb.Shard)
	if listed, err := fs.ReadFile(archive, "saved.json"); err == nil {
		check(protojson.Unmarshal(listed, saved))
	}
	return saved
}

func (s *shard) savedRooms() *clusterpb.Shard {
	all := new(clusterpb.Shard)
	for from := uint32(0); ; {
		part := s.call(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Inspect{Inspect: &clusterpb.Inspect{SavedFrom: new(from)}}}).GetShard()
		all.Saved, from = append(all.Saved, part.GetSaved()...), part.GetSavedNext()
		if from == 0 {
			return all
		}
	}
}

func contents(log *logpb.Log) map[string]proto.Message {
	// The first archives are from before a state had these, which follow from the log's claims and positions.
	state := must(roomreplica.Load(log)).Snapshot()
	state.MeetingId, state.Era, state.RecentlyDeparted, state.Predecessors, state.Tenures = 0, 0, nil, nil, nil
	state.BoundaryAt, state.BoundaryUs = 0, 0
	for _, m := range state.GetMembers() {
		m.JoinedAt = 0
	}
	return map[string]proto.Message{"logs/": log, "states/": state}
}

func TestWriteFixture(t *testing.T) {
	if *fixturePath == "" {
		t.Skip("needs -store.fixture")
	}
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 3})
	node := c.Processes(cluster.Store)[0]
	s := newShard(t, []string{node.Listen.String()}, c.Credentials)

	// Of two saved rooms, one will have no log.
	api := admin.Client{URL: c.Process("g1").URL(), Token: must(c.Token(token.Claims{AllRooms: true, Grants: token.Grants{Admin: true}}))}
	save := func(name string, policy *signalpb.Policy) {
		made := &adminpb.CreateRoom{Name: name, Metadata: new("saved"), Policy: policy, ExpectedSize: new(uint32(5))}
		check(api.Call(t.Context(), http.MethodPost, admin.Path("rooms"), made, new(adminpb.Room)))
	}
	save("idle", &signalpb.Policy{Locked: new(true)})
	time.Sleep(joining.JoinMemory)
	s.await("its log to go", func() bool { return s.savedRooms().GetSaved()[0].GetExpiresUs() != 0 })
	save("with-snapshot", &signalpb.Policy{EmptyTimeout: new(uint32(600))})

	// One room outlives a restore of the disk.
	holdMeeting(t, c, "restored")
	lineage := s.read("restored").GetClaim().GetLineage()
	check(node.SaveDisk())
	time.Sleep(time.Second)
	check(node.Kill())
	<-node.Exited()
	check(errors.Join(node.RollBackDisk(), node.Restart(t.Context())))
	s.await("a claim in the new history", func() bool { return s.read("restored").GetClaim().GetLineage() != lineage })

	// One has a snapshot and records after it, one a snapshot that is written in pieces, and one records alone.
	holdMeeting(t, c, "with-snapshot")
	fillRoom(t, c, "large")
	for s.read("with-snapshot").GetSnapshot() == nil || len(s.read("large").GetSnapshot()) < 256<<10 {
		time.Sleep(time.Second)
	}
	ada := holdMeeting(t, c, "records-only")
	for _, fault := range []func(*cluster.Process) error{(*cluster.Process).Drain, (*cluster.Process).Kill} {
		epoch := ada.Session().Epoch
		check(fault(c.Process(ada.Session().Worker)))
		s.await("a new owner", func() bool { return ada.Session().Epoch > epoch })
		time.Sleep(2 * time.Second)
	}
	for _, worker := range c.Processes(cluster.Worker) {
		_ = worker.Kill() // Two are gone already.
	}
	s.await("the verdicts", func() bool {
		return !slices.ContainsFunc(s.inspect().GetWorkers(), func(w *clusterpb.WorkerStatus) bool { return !w.GetFailed() })
	})

	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for _, r := range s.inspect().GetRooms() {
		for folder, m := range contents(s.read(r.GetRoom())) {
			must(must(archive.Create(folder + r.GetRoom() + ".json")).Write([]byte(protojson.Format(m))))
		}
	}
	must(must(archive.Create("saved.json")).Write([]byte(protojson.Format(s.savedRooms()))))
	check(node.Kill())
	<-node.Exited()
	parent := t.TempDir()
	check(os.CopyFS(filepath.Join(parent, "data"), os.DirFS(node.Disk())))
	check(errors.Join(archive.AddFS(os.DirFS(parent)), archive.Close()))
	check(os.WriteFile(*fixturePath, packed.Bytes(), 0o600))
}

// holdMeeting makes each kind of change in a room, and returns a participant who goes on talking.
func holdMeeting(t *testing.T, c *cluster.Cluster, name string) *client.Client {
	join := func(identity string) *client.Client {
		claims := token.Claims{Room: name, Identity: identity, Grants: token.Grants{Publish: true, Subscribe: true, Moderate: true}}
		p := must(client.New(client.Config{Gateways: c.Gateways(), Token: must(c.Token(claims)), VideoSlots: 2}))
		t.Cleanup(p.Close)
		check(p.Join(t.Context()))
		check(p.WaitMedia(t.Context()))
		return p
	}
	wait := func(r *client.Request) { check(r.Wait(t.Context())) }
	ada, bob := join("ada"), join("bob")
	microphone, published := ada.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
	wait(published)
	camera, published := ada.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_CAMERA})
	wait(published)
	wait(bob.Subscribe(0, camera.ID(), 0))
	wait(camera.SetMuted(true))
	wait(bob.SetAttributes(map[string]string{"hand": "raised"}))
	wait(ada.SetMetadata("agenda"))
	wait(join("cy").Leave())
	go func() {
		for at := time.Duration(0); t.Context().Err() == nil; at += 20 * time.Millisecond {
			_ = microphone.Write(client.Sample{Data: []byte("some opus"), Time: at, Level: 20})
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return ada
}

// fillRoom makes a room whose state takes over 256 KiB.
func fillRoom(t *testing.T, c *cluster.Cluster, name string) {
	for i := range 100 {
		claims := token.Claims{Room: name, Identity: fmt.Sprint("guest", i)}
		p := must(client.New(client.Config{Gateways: c.Gateways(), Token: must(c.Token(claims))}))
		t.Cleanup(p.Close)
		check(p.Join(t.Context()))
		check(p.SetAttributes(map[string]string{"notes": strings.Repeat("x", 3000)}).Wait(t.Context()))
	}
}
