package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// nextBuild returns a lantern of the next room version. In rooms of that version
// it marks each change of attributes with a field that this build does not know,
// and adds a "+" to the metadata for it. So this build would apply them wrongly.
func nextBuild(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	for file, edit := range map[string][2]string{
		"state.go": {"const Version = ", "const Version = 1 + "},
		"decide.go": {"\treturn d.entry\n", fmt.Sprintf(`if s.settings.GetVersion() > %d && change.GetAttributes() != nil {
			d.entry.ProtoReflect().SetUnknown([]byte{0xf8, 0x7f, 1})
		}
		return d.entry
		`, room.Version)},
		"apply.go": {"\tif entry.Command != 0 {", `if len(entry.ProtoReflect().GetUnknown()) > 0 {
			s.metadata += "+"
		}
		if entry.Command != 0 {`},
	} {
		original, err := filepath.Abs("../../internal/room/" + file)
		if err != nil {
			t.Fatal(err)
		}
		source, err := os.ReadFile(original)
		if err != nil || strings.Count(string(source), edit[0]) != 1 {
			t.Fatalf("%s should have %q once: %v", file, edit[0], err)
		}
		replace[original] = filepath.Join(dir, file)
		if err := os.WriteFile(replace[original], []byte(strings.Replace(string(source), edit[0], edit[1], 1)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace})
	if err := os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600); err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(dir, "lantern")
	if output, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return binary
}

// busyRoom has one participant, who changes an attribute again and again.
type busyRoom struct {
	*client.Client
	name string
	// next says that the room should have the next version.
	next bool

	mu      sync.Mutex
	changes int
}

func (d *drill) busyRoom(name string, next bool) *busyRoom {
	r := &busyRoom{Client: d.joinRoom(name, "writer", client.Config{}), name: name, next: next}
	go func() {
		for d.Context().Err() == nil && r.Err() == nil {
			r.mu.Lock()
			if r.SetAttributes(map[string]string{"n": strconv.Itoa(r.changes + 1)}).Wait(d.Context()) == nil {
				r.changes++
			}
			r.mu.Unlock()
			time.Sleep(10 * time.Millisecond)
		}
	}()
	return r
}

// check compares what a room's owner tells a newcomer with what was acknowledged.
func (d *drill) check(rooms ...*busyRoom) {
	d.Helper()
	d.callGoesOn(1)
	for _, r := range rooms {
		d.eventually(r.name+" has changed", func() bool {
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.changes > 0
		})
		r.mu.Lock()
		rosters := make(chan *signalpb.Roster, 1)
		reader := d.joinRoom(r.name, "reader", client.Config{OnJoined: func(_ uint32, roster *signalpb.Roster) { rosters <- roster }})
		roster, changes := <-rosters, r.changes
		r.mu.Unlock()
		reader.Close()

		marks := when(r.next, strings.Repeat("+", changes))
		if writer := roster.Participants[0]; writer.Id != 1 || writer.Attributes["n"] != strconv.Itoa(changes) || roster.Metadata != marks {
			d.Fatalf("after %d changes, %s has %d marks and %v", changes, r.name, len(roster.Metadata), writer)
		}
	}
}

func (d *drill) install(binary string, processes ...*cluster.Process) {
	d.Helper()
	for _, p := range processes {
		p.SetBinary(binary)
		d.must(p.Drain())
		d.restart(p)
		d.callGoesOn(1)
	}
}

func TestRunbookUpgradeAndRollBack(t *testing.T) {
	this, next := clustertest.Binary(t), nextBuild(t)
	d := newDrill(t)
	added, err := d.cluster.Add(cluster.Worker)
	d.must(err)
	d.must(added.Ready(t.Context()))
	stores, gateways, workers := d.cluster.Processes(cluster.Store), d.cluster.Processes(cluster.Gateway), d.cluster.Processes(cluster.Worker)
	rooms := []*busyRoom{d.busyRoom("before", false)}

	t.Log("upgrade the store, the gateways and one worker")
	d.install(next, stores...)
	d.install(next, gateways...)
	d.install(next, workers[0])
	for len(rooms) == 1 || rooms[len(rooms)-1].Session().Worker != workers[0].Name {
		rooms = append(rooms, d.busyRoom(fmt.Sprint("during-", len(rooms)), false))
	}
	d.check(rooms...)

	t.Log("the older workers take over the rooms that it opened")
	d.must(workers[0].Kill())
	d.check(rooms...)
	d.restart(workers[0])

	t.Log("once every worker is upgraded, new rooms have the new entries")
	d.install(next, workers[1:]...)
	late := d.busyRoom("after", true)
	d.check(late)
	owner := d.cluster.Process(late.Session().Worker)
	d.must(owner.Kill())
	d.restart(owner)
	d.check(append(rooms, late)...)

	t.Log("in a rollback, the last new worker keeps such a room until it ends")
	d.install(this, workers[:2]...)
	rooms = append(rooms, d.busyRoom("rolling-back", false))
	last := workers[2]
	d.must(last.Drain())
	d.eventually("only that room is left on it", func() bool {
		return strings.Contains(get("http://"+last.Ops.String()+"/metrics"), "\nlantern_worker_rooms 1\n")
	})
	d.check(append(rooms, late)...)
	if got := late.Session().Worker; got != last.Name {
		t.Fatalf("the newer room is on %s", got)
	}
	d.admin("rooms", "end", late.name)
	last.SetBinary(this)
	d.restart(last)
	d.install(this, gateways...)
	d.install(this, stores...)
	d.check(rooms...)
}
