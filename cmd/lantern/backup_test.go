package main

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// prints runs an admin command, and checks what it prints.
func (d *drill) prints(command string, want ...string) {
	d.Helper()
	gateway := d.cluster.Processes(cluster.Gateway)[0].URL()
	output := d.lantern(append(strings.Fields(command), "--gateway", gateway, "--credentials", d.cluster.Credentials(credentials.Admin))...)
	for _, words := range want {
		if !strings.Contains(output, words) {
			d.Errorf("lantern %s lacks %q in:\n%s", command, words, output)
		}
	}
}

func (d *drill) does(method, path, body string) {
	d.Helper()
	if status, answer := d.call(method, path, body, ""); status != http.StatusOK {
		d.Fatalf("%s %s: %d %s", method, path, status, answer)
	}
}

func (d *drill) wantJoin(what string, signed string, want signalpb.Error_Code) {
	d.Helper()
	if got := d.enter(signed); got != want {
		d.Errorf("%s gets %v, want %v", what, got, want)
	}
}

// loseEveryDisk founds all shards again. Workers that are killed too take their meetings with them.
func (d *drill) loseEveryDisk(killed ...*cluster.Process) {
	d.Helper()
	era, nodes := d.era(), d.cluster.Processes(cluster.Store)
	d.wipe(nodes...)
	for _, p := range killed {
		d.must(p.Kill())
	}
	for _, p := range slices.Concat(nodes, killed) {
		d.must(p.Restart(d.Context()))
	}
	for shard := range d.cluster.Store().Count() {
		d.must(d.cluster.Init(d.Context(), shard))
	}
	d.eventually("rooms can be made again", func() bool {
		status, _ := d.cluster.Inspect(d.Context(), 0)
		return status.GetEra() > era && d.status("GET", "", "") == http.StatusOK
	})
}

func TestRunbookRestoreFromABackup(t *testing.T) {
	t.Parallel()
	d, folder := newDrillWithShards(t, 2), t.TempDir()
	pass := func(room, identity string) string {
		return d.sign(token.Claims{Room: room, Identity: identity, Grants: token.Grants{Subscribe: true}})
	}
	for _, name := range []string{"board", "opened", "changed", "deleted", "deleted-later"} {
		d.does("POST", "", fmt.Sprintf(`{"name": %q, "policy": {"locked": true}}`, name))
		d.does("POST", "/"+name+"/end", "")
	}
	eve, mallory, trudy := pass("class", "eve"), pass("class", "mallory"), pass("drill", "trudy")
	d.joinRoom("class", "teacher", client.Config{}).Close()
	time.Sleep(time.Second) // Tokens are older than the removals by any clock's resolution.
	for _, removed := range []string{"class/participants/eve", "class/participants/mallory", "drill/participants/trudy"} {
		d.does("DELETE", "/"+removed, "")
	}
	d.does("POST", "/class/end", "")
	d.prints("backup "+folder+"/", "5 saved rooms and 3 removals")
	files, _ := filepath.Glob(folder + "/lantern-*.backup")
	if len(files) != 1 {
		t.Fatalf("the folder has %v", files)
	}
	if info, err := os.Stat(files[0]); err != nil || info.Mode().Perm()&0o007 != 0 {
		t.Errorf("anybody can read the backup: %v", err)
	}
	restore := "restore " + files[0]

	d.does("DELETE", "/deleted", "")
	d.prints(restore, "0 saved rooms, and removals in 0", `1 saved rooms, such as ["deleted"]`, "No shard has lost")

	// Workers that run on hand their rooms to the new era, so those have all that the backup has, and more.
	d.does("DELETE", "/drill/removals/trudy", "")
	d.loseEveryDisk()
	d.callGoesOn(2)
	d.prints(restore, "removals in 0 rooms")
	d.wantJoin("somebody whose removal was lifted", trudy, 0)

	d.loseEveryDisk(d.cluster.Processes(cluster.Worker)...)
	d.eventually("a worker takes rooms", func() bool { return d.enter(pass("opened", "stranger")) == 0 })
	intruder := d.knock(mallory, client.Config{})
	d.must(intruder.Join(t.Context()))
	d.does("POST", "", `{"name": "changed", "policy": {"max_participants": 9}}`)
	d.does("POST", "", `{"name": "deleted-later"}`)
	d.does("DELETE", "/deleted-later", "")
	d.prints(restore, "3 saved rooms, and removals in 2 rooms", `["changed" "deleted-later"], which have been changed or deleted`)
	d.wantJoin("a stranger in a locked room", pass("board", "stranger"), forbidden)
	d.wantJoin("a second stranger in a locked room that stood open", pass("opened", "second"), forbidden)
	d.wantJoin("a stranger in a room that was saved afresh", pass("changed", "stranger"), 0)
	d.wantJoin("a removed person's old token", eve, forbidden)
	d.wantJoin("her new token", pass("class", "eve"), 0)
	d.eventually("the removed person who had got in is out", func() bool { return intruder.Err() != nil })
	d.prints(restore, "0 saved rooms, and removals in 0 rooms")
}

// withFreshFleet loses every disk and every meeting.
func (d *drill) withFreshFleet() {
	d.Helper()
	d.loseEveryDisk(d.cluster.Processes(cluster.Worker)...)
	d.eventually("a worker takes rooms", func() bool {
		return d.enter(d.sign(token.Claims{Room: "trial", Identity: "ada", Grants: token.Grants{Subscribe: true}})) == 0
	})
}

func TestARestoreTakesAnyIdentityAndTheLaterOfTwoBackups(t *testing.T) {
	t.Parallel()
	d, folder := newDrillWithNodes(t, 1), t.TempDir()
	const odd = "https://id.example.com/ada/"
	d.does("POST", "", `{"name": "board", "metadata": "open"}`)
	d.does("POST", "/board/end", "")
	d.does("DELETE", "/board/participants/-?identity="+url.QueryEscape(odd), "")
	d.prints("backup "+folder+"/older", "1 saved rooms and 1 removals")
	d.does("PATCH", "/board/policy", `{"locked": true}`)
	d.prints("backup " + folder + "/last")
	d.withFreshFleet()

	d.prints("restore "+folder+"/older", "1 saved rooms, and removals in 1 rooms")
	d.prints("restore "+folder+"/last", "1 saved rooms, and removals in 0 rooms")
	d.prints("restore "+folder+"/older", `["board"], which have been changed`)
	d.prints("rooms show board --json", odd)
	d.wantJoin("a stranger", d.sign(token.Claims{Room: "board", Identity: "stranger"}), forbidden)
}

func TestMissingBringsBackARoomThatWasDeletedInAShardsFirstWeek(t *testing.T) {
	t.Parallel()
	d, file := newDrillWithNodes(t, 1), t.TempDir()+"/backup"
	d.does("POST", "", `{"name": "board", "policy": {"locked": true}}`)
	d.prints("backup " + file)
	d.does("DELETE", "/board", "")
	d.prints("restore "+file, `["board"], which may have been deleted`)
	d.prints("restore --missing "+file, "Brought back  1 saved rooms")
	d.wantJoin("a stranger", d.sign(token.Claims{Room: "board", Identity: "stranger"}), forbidden)
}

func TestBackupsWorkThroughAnUpgradeAndTheLastReleasesAreRestored(t *testing.T) {
	d, folder := newUpgradeDrill(t, 1), t.TempDir()
	run := func(binary string, args ...string) string {
		t.Helper()
		gateway, admin := d.cluster.Processes(cluster.Gateway)[0].URL(), d.cluster.Credentials(credentials.Admin)
		output, err := exec.CommandContext(t.Context(), binary, append(args, "--gateway", gateway, "--credentials", admin)...).CombinedOutput()
		if err != nil {
			t.Fatalf("%s %q: %v: %s", binary, args, err, output)
		}
		return string(output)
	}
	d.does("POST", "", `{"name": "board", "policy": {"locked": true}}`)
	d.does("DELETE", "/board/participants/eve", "")
	run(d.released, "backup", folder+"/released")
	run(d.this, "backup", folder+"/by the new command")
	run(d.this, "restore", folder+"/released")
	d.install(d.this, d.servers...)
	run(d.released, "backup", folder+"/by the old command")
	run(d.this, "upgrade", "finish")
	for file, binary := range map[string]string{"released": d.this, "by the new command": d.released} {
		d.withFreshFleet()
		if output := run(binary, "restore", folder+"/"+file); !strings.Contains(output, "1 saved rooms, and removals in 1 rooms") {
			t.Errorf("the restore of %q prints %s", file, output)
		}
	}
}

func TestABackupIsRestoredAtEachStepOfAnUpgrade(t *testing.T) {
	released, this, file := clustertest.Release(t, clustertest.LastRelease), clustertest.OwnBinary(t), t.TempDir()+"/backup"
	t.Setenv("TEST_SERVER_BINARY", released)
	d := newDrillWithNodes(t, 1)
	for _, name := range []string{"idle", "meeting", "changed"} {
		d.does("POST", "", fmt.Sprintf(`{"name": %q, "policy": {"locked": true}}`, name))
	}
	d.does("DELETE", "/idle/participants/eve", "")
	d.prints("backup " + file)
	pass := func(room, identity string) string { return d.sign(token.Claims{Room: room, Identity: identity}) }
	for _, role := range []cluster.Role{cluster.Store, cluster.Gateway, cluster.Worker} {
		for _, p := range d.cluster.Processes(role) {
			p.SetBinary(this)
			d.must(p.Kill())
			d.restart(p)
		}
		d.withFreshFleet()
		d.wantJoin("the first to come after the loss", pass("meeting", "ada"), 0)
		d.does("POST", "", `{"name": "changed", "metadata": "since"}`)
		d.prints("restore "+file, "2 saved rooms, and removals in 1 rooms", `["changed"], which have been changed`)
		for _, name := range []string{"idle", "meeting"} {
			d.wantJoin(fmt.Sprint("after the ", role, ", a stranger in ", name), pass(name, "stranger"), forbidden)
		}
		d.prints("restore "+file, "0 saved rooms, and removals in 0 rooms")
	}
}
