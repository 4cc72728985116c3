//go:build faults

package recording

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/recorder/parts"
	"github.com/lanternwork/lantern/internal/recorder/storage/storagetest"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// replaceWithin is the promise of docs/recording.md.
const replaceWithin = 5 * time.Second

func forEachStorage(t *testing.T, test func(*testing.T, *bucket)) {
	t.Parallel()
	t.Run("folder", func(t *testing.T) { t.Parallel(); test(t, nil) })
	t.Run("bucket", func(t *testing.T) { t.Parallel(); test(t, newBucket(t)) })
}

// awaitWhole checks that a recording ends with no hole and no problem.
func (m *meeting) awaitWhole(id string) {
	m.Helper()
	r := m.awaitEnd(id, unbroken)
	m.checkFiles(r)
	if len(r.Holes) > 0 || r.Problem != "" {
		m.Errorf("the recording is %v", r)
	}
}

func TestARecorderThatDiesOrStandsStillIsReplaced(t *testing.T) {
	forEachStorage(t, func(t *testing.T, b *bucket) {
		m := newMeeting(t, cluster.Config{Recorders: 1}, b)
		m.converse()
		ids := m.record("mp4", "hls", "tracks")
		var faults []time.Time
		for i, fault := range []func(*cluster.Process) error{(*cluster.Process).Kill, (*cluster.Process).Pause} {
			m.addRecorder()
			time.Sleep(3 * time.Second)
			faults = append(faults, time.Now())
			check(t, fault(m.cluster.Processes(cluster.Recorder)[i]))
			// What it had stored plays as it is, with no recorder's help.
			if got := scenes(look(t, m.playlistSoFar(ids[1]))); !strings.HasSuffix(got, "r") {
				t.Errorf("the live playlist shows %q", got)
			}
			for _, id := range ids {
				await(t, "the next recorder", func() bool { types, _ := m.hooks(id); return strings.Count(types, "active") == i+2 })
			}
		}
		time.Sleep(time.Second)
		m.stop(ids...)
		var finished []map[string]string
		for _, id := range ids {
			finished = append(finished, contents(t, m.folder(m.awaitEnd(id, "starting active interrupted active interrupted active finishing finished"))))
		}

		zombie := m.cluster.Process("rec2")
		check(t, zombie.Resume())
		check(t, zombie.Drain())
		<-zombie.Exited()
		for i, id := range ids {
			r := m.get(id)
			after := contents(t, m.folder(r))
			for name, content := range finished[i] {
				if after[name] != content || strings.HasPrefix(name, "parts/") {
					t.Errorf("%s was left over, or has changed since the recording was finished", name)
				}
			}
			m.checkFiles(r)
			if len(r.Holes) != len(faults) {
				t.Fatalf("%s has the holes %v", r.Format, r.Holes)
			}
			for i, hole := range r.Holes {
				lost, replaced := faults[i].Sub(hole.From.AsTime()), hole.To.AsTime().Sub(faults[i])
				t.Logf("%s lost the %v before a fault, and went on %v after it", r.Format, lost, replaced)
				if lost > 4*time.Second || replaced > replaceWithin {
					t.Fail()
				}
			}
		}
	})
}

// A store that is restored from before a stop has the recording running again, and finds its result in the storage.
func TestARecordingThatTheStorageHasAsFinishedIsStopped(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	id := m.record("tracks")[0]
	place := parts.PlaceOf(m.storage(), roomName, id)
	var first *adminpb.Recording
	await(t, "a part to finish", func() bool {
		found, err := parts.UnfinishedAt(t.Context(), m.storage(), place.String())
		first = found.Recording
		return err == nil && first.Stopped.AsTime().Sub(first.Started.AsTime()) > time.Second
	})
	check(t, m.cluster.Process("rec1").Kill())
	first, err := parts.Finish(t.Context(), place, first, "")
	check(t, err)
	m.addRecorder()
	await(t, "the recording to end by itself", func() bool { return m.get(id).State == "finished" })
	r := m.get(id)
	if len(r.Files) != len(first.Files) || len(r.Holes) == 0 || r.Stopped.AsTime().Sub(r.Holes[len(r.Holes)-1].To.AsTime()) > time.Millisecond {
		t.Errorf("it was finished as %v, and is now %v", first, r)
	}
}

// playlistSoFar returns a copy of a live playlist that a player will not wait at the end of.
func (m *meeting) playlistSoFar(id string) string {
	folder := m.folder(m.get(id))
	playlist, err := os.ReadFile(filepath.Join(folder, "index.m3u8"))
	check(m, err)
	return write(m, "index.m3u8", strings.ReplaceAll(string(playlist), "\nsegments/", "\n"+folder+"/segments/")+"#EXT-X-ENDLIST\n")
}

func TestARecordingIsFinishedThoughItsMeetingItsWorkerAndItsRecorderAreGone(t *testing.T) {
	forEachStorage(t, func(t *testing.T, b *bucket) {
		// The first ffmpeg that is to make an MP4 file waits for its recorder's death.
		mark := filepath.Join(t.TempDir(), "finishing")
		slow := clustertest.Script(t, t.TempDir(), "ffmpeg", fmt.Sprintf("#!/bin/sh\ncase \"$*\" in *mp4*) mkdir %s && while echo >&2; do sleep 0.1; done;; esac\nexec ffmpeg \"$@\"\n", mark))
		m := newMeeting(t, cluster.Config{Workers: 2, Recorders: 1}, b, "--ffmpeg", slow)
		m.converse()
		id, owner := m.record("mp4")[0], m.host.Session().Worker
		time.Sleep(3 * time.Second)
		check(t, m.host.EndRoom().Wait(m.deadline()))
		await(t, "the recorder to begin finishing", func() bool { _, err := os.Stat(mark); return err == nil })
		check(t, m.cluster.Process("rec1").Kill())
		check(t, m.cluster.Process(owner).Kill())
		m.awaitProblem(id, "rec1 stopped answering")
		m.stop(id)
		if m.get(id).State != "finishing" {
			t.Errorf("with no file, the recording is %v", m.get(id))
		}
		if next := m.enter("early"); len(next.Roster().Recordings) > 0 {
			t.Errorf("the next meeting has the recordings %v", next.Roster().Recordings)
		}
		m.addRecorder()
		m.awaitWhole(id)
	})
}

func TestNothingIsLostOrCalledFinishedWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	b := newBucket(t)
	storagetest.Run(t, b.storage())
	m := newMeeting(t, cluster.Config{Recorders: 1}, b)
	m.converse()
	ids := m.record("mp4", "tracks")
	check(t, b.cmd.Process.Signal(syscall.SIGSTOP))
	time.Sleep(6 * time.Second)
	m.stop(ids...)
	for _, id := range ids {
		m.awaitProblem(id, "cannot be stored")
	}
	check(t, b.cmd.Process.Signal(syscall.SIGCONT))
	for _, id := range ids {
		m.awaitWhole(id)
	}
}

func TestARecorderThatIsKilledWhileTheBucketIsDownLosesNothingThatItHeld(t *testing.T) {
	t.Parallel()
	b := newBucket(t)
	m := newMeeting(t, cluster.Config{Recorders: 1}, b)
	m.converse()
	id := m.record("tracks")[0]
	check(t, b.cmd.Process.Signal(syscall.SIGSTOP))
	m.awaitProblem(id, "cannot be stored")
	m.stop(id)
	stopped := m.get(id).Stopped.AsTime()
	await(t, "the spool to have the last seconds", func() bool {
		batches, _ := filepath.Glob(filepath.Join(m.cache, "*/*/*/*.batch"))
		return slices.ContainsFunc(batches, func(name string) bool {
			info, err := os.Stat(name)
			return err == nil && info.ModTime().After(stopped)
		})
	})
	recorder := m.cluster.Process("rec1")
	check(t, recorder.Kill())
	<-recorder.Exited()
	check(t, b.cmd.Process.Signal(syscall.SIGCONT))
	m.addRecorder()
	m.awaitWhole(id)
}

func TestAStoppingRecorderHandsOverWithoutWaitingForTheBucket(t *testing.T) {
	t.Parallel()
	b := newBucket(t)
	m := newMeeting(t, cluster.Config{Recorders: 1}, b)
	m.converse()
	id, first := m.record("tracks")[0], m.cluster.Process("rec1")
	m.addRecorder()
	check(t, cmp.Or(b.cmd.Process.Signal(syscall.SIGSTOP), first.Drain()))
	await(t, "the next recorder", func() bool { types, _ := m.hooks(id); return strings.Count(types, "active") == 2 })
	if _, running := first.PID(); !running {
		t.Error("nobody recorded until the first recorder had given up storing")
	}
}

func TestARecordingIsFinishedThoughTheStoreHasLostIt(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	r := m.awaitPart(m.record("mp4")[0])
	m.loseStore()
	m.awaitOneFile(r)
}

func (m *meeting) awaitOneFile(r *adminpb.Recording) {
	m.Helper()
	await(m, "recording.json", func() bool {
		described, err := os.ReadFile(filepath.Join(r.Location, "recording.json"))
		return err == nil && protojson.Unmarshal(described, r) == nil
	})
	m.checkFiles(r)
	if len(r.Files) != 1 {
		m.Errorf("the recording is %v", r)
	}
}

// awaitPart returns a recording once some of it is stored.
func (m *meeting) awaitPart(id string) *adminpb.Recording {
	r := m.get(id)
	await(m, "a part to be stored", func() bool {
		_, err := parts.UnfinishedAt(m.Context(), m.storage(), r.Location)
		return err == nil
	})
	return r
}

func TestARecordingGoesOnThoughTheStoreLosesItsDisk(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	id := m.record("mp4")[0]
	r := m.awaitPart(id)
	m.loseDisk()
	await(t, "the room to have the recording", func() bool {
		back := new(adminpb.Recording)
		return m.call(http.MethodGet, nil, back, admin.RecordingsPath(roomName, id)) == nil && back.State == r.State
	})
	m.stop(id)
	m.awaitOneFile(r)
}

// loseStore also restarts the workers, which would hand their rooms back.
func (m *meeting) loseStore() { m.loseDisk(m.cluster.Processes(cluster.Worker)...) }

// loseDisk founds the store again on an empty disk. Some other processes crash with it.
func (m *meeting) loseDisk(others ...*cluster.Process) {
	store := m.cluster.Process("s1")
	for _, p := range append(others, store) {
		check(m, p.Kill())
		<-p.Exited()
	}
	for _, p := range others {
		check(m, p.Restart(m.deadline()))
	}
	check(m, cmp.Or(store.EmptyDisk(), store.Restart(m.deadline()), m.cluster.Init(m.deadline(), 0)))
}

func (m *meeting) salvage(args ...string) ([]byte, error) {
	command := []string{"recordings", "salvage", "--json", "--gateway", m.cluster.Process("g1").URL(), "--credentials", m.cluster.Credentials(credentials.Admin)}
	if m.bucket == nil {
		command = append(command, "--storage", m.cluster.Recordings())
	}
	return m.cluster.Command(slices.Concat(command, m.bucket.flags(), args)...).CombinedOutput()
}

func TestARecordingIsSalvagedThoughTheStoreAndItsRecorderAreLost(t *testing.T) {
	forEachStorage(t, func(t *testing.T, b *bucket) {
		m := newMeeting(t, cluster.Config{Recorders: 1}, b)
		m.converse()
		r := m.awaitPart(m.record("mp4")[0])
		check(t, m.cluster.Process("rec1").Kill())
		if said, err := m.salvage(r.Location); err == nil || !strings.Contains(string(said), "still has that recording") {
			t.Fatalf("a recording that the room has was salvaged: %v: %s", err, said)
		}
		m.loseStore()
		await(t, "the recording to be listed", func() bool {
			said, err := m.salvage()
			return err == nil && strings.Contains(string(said), r.Location)
		})
		said, err := m.salvage(r.Location)
		if cmp.Or(err, protojson.Unmarshal(said, r)) != nil || len(r.Files) != 1 {
			t.Fatalf("%v: %s", err, said)
		}
		m.checkFiles(r)
	})
}

func TestARecordingGoesOnWithoutTheStoreOrAGateway(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 2}, nil)
	m.converse()
	id := m.record("tracks")[0]
	for _, name := range []string{"s1", "g1"} {
		check(t, m.cluster.Process(name).Pause())
		time.Sleep(5 * time.Second)
		check(t, m.cluster.Process(name).Resume())
		await(t, "a change to commit", func() bool { return m.host.SetMetadata(name).Wait(m.deadline()) == nil })
	}
	m.stop(id)
	m.awaitWhole(id)
}

func TestARecorderWithNoGatewayGoesOnUntilAnotherCanDoBetter(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	id := m.record("tracks")[0]
	other, err := m.cluster.Add(cluster.Gateway) // The recorder knows only the first.
	check(t, cmp.Or(err, other.Ready(m.deadline()), m.cluster.Process("g1").Pause()))
	m.enter("late").hum(adaPitch)
	began := time.Now()
	time.Sleep(5 * time.Second)
	if types, _ := m.hooks(id); strings.Contains(types, "interrupted") {
		t.Errorf("with no successor, the webhooks were %q", types)
	}
	m.addRecorder()
	await(t, "the next recorder", func() bool { types, _ := m.hooks(id); return strings.Count(types, "active") == 2 })
	check(t, m.cluster.Process("g1").Resume())
	m.stop(id)
	r := m.awaitEnd(id, "starting active interrupted active finishing finished")
	if len(r.Holes) == 0 || r.Holes[0].From.AsTime().Sub(began).Abs() > time.Second || r.Holes[0].To.AsTime().Sub(began) < 5*time.Second {
		t.Errorf("a track was missing from %v, and the holes are %v", began, r.Holes)
	}
}
