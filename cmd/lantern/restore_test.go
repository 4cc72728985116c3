package main

import (
	"bufio"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/token"
)

// loseChanges copies the store's disks, lets the drill's call change and another meeting begin, and then stops
// the store and puts the copies back. It returns the client of the meeting that they lack.
func (d *drill) loseChanges(meeting string) *client.Client {
	nodes := d.cluster.Processes(cluster.Store)
	for _, node := range nodes {
		d.must(node.SaveDisk())
	}
	late := d.joinRoom(meeting, "bob", client.Config{})
	for range 2 {
		d.must(d.listener.SetAttributes(map[string]string{"lost": time.Now().String()}).Wait(d.Context()))
		time.Sleep(400 * time.Millisecond) // Servers of the last release know only of the commits that heartbeats name.
	}
	for _, node := range nodes {
		d.must(node.Kill())
	}
	for _, node := range nodes {
		d.must(node.RollBackDisk())
	}
	return late
}

func (d *drill) isBack(c *client.Client) {
	d.Helper()
	d.eventually("the meeting that the store lost is back", func() bool {
		d.must(c.Err())
		ctx, cancel := context.WithTimeout(d.Context(), time.Second)
		defer cancel()
		return c.Stats().Rejoins == 1 && c.SetAttributes(map[string]string{"back": "yes"}).Wait(ctx) == nil
	})
}

func (d *drill) era() uint32 {
	shard, err := d.cluster.Inspect(d.Context(), 0)
	d.must(err)
	return shard.GetEra()
}

func TestRunbookDeclareARestore(t *testing.T) {
	d := newDrill(t)
	era, nodes := d.era(), d.cluster.Processes(cluster.Store)
	args := []string{"recover", "--credentials", d.cluster.Credentials(credentials.Store), "--peers", d.cluster.Peers(0)}
	if output, err := d.cluster.Command(args...).CombinedOutput(); err == nil || !strings.Contains(string(output), "or --new-era") {
		t.Errorf("with nothing to do: %v: %s", err, output)
	}
	if output, err := d.cluster.Command(append(args, "--new-era")...).CombinedOutput(); err == nil || !strings.Contains(string(output), "has a quorum") {
		t.Errorf("on a running store: %v: %s", err, output)
	}

	late := d.loseChanges("late")
	// The first node leads if the logs are equal, and it is the one that the command cannot tell.
	for _, node := range nodes[1:] {
		d.must(node.Restart(t.Context()))
	}
	var said *bufio.Scanner
	var finish func() error
	d.eventually("the nodes have been told", func() bool {
		command := d.cluster.Command(append(args, "--new-era")...)
		output, err := command.StdoutPipe()
		d.must(errors.Join(err, command.Start()))
		said, finish = bufio.NewScanner(output), command.Wait
		if said.Scan() {
			return true
		}
		return finish() == nil // It refuses while no node answers.
	})
	if !strings.Contains(said.Text(), "Now start "+nodes[0].Name) {
		t.Errorf("it says %q", said.Text())
	}
	d.must(nodes[0].Restart(t.Context()))
	said.Scan()
	if finish() != nil || !strings.Contains(said.Text(), "in a new era") {
		t.Errorf("it says %q", said.Text())
	}
	d.callGoesOn(2)
	d.isBack(late)
	if d.era() <= era {
		t.Errorf("era %d follows %d", d.era(), era)
	}
}

// The first restore costs nobody anything, since the workers hand their rooms back. They do not outlive the second.
func TestARestoreThatNobodyDeclaresEndsOnlyThoseWhomNoLogOrWorkerHas(t *testing.T) {
	d := newDrill(t)
	nodes, workers := d.cluster.Processes(cluster.Store), d.cluster.Processes(cluster.Worker)
	era, kept := d.era(), d.loseChanges("kept")
	d.restart(nodes...)
	d.callGoesOn(1)
	d.must(kept.SetAttributes(map[string]string{"still": "here"}).Wait(d.Context()))

	late := d.loseChanges("late")
	for _, worker := range workers {
		d.must(worker.Kill())
	}
	d.restart(slices.Concat(nodes, workers)...)
	d.callGoesOn(2)
	d.eventually("the lost meeting has ended", func() bool { return late.Err() != nil })
	if !errors.Is(late.Err(), client.ErrLost) || d.era() != era {
		t.Errorf("it ended with %q, and era %d follows %d", late.Err(), d.era(), era)
	}
}

func TestAFreshTokenBringsACallBackWhenNothingHasSurvived(t *testing.T) {
	d := newDrill(t)
	ada := d.joinRoom("lost", "ada", client.Config{RefreshToken: func(context.Context) (string, error) {
		return d.cluster.Token(token.Claims{Room: "lost", Identity: "ada", Expires: time.Now().Add(time.Hour)})
	}})
	nodes, others := d.cluster.Processes(cluster.Store), slices.Concat(d.cluster.Processes(cluster.Gateway), d.cluster.Processes(cluster.Worker))
	for _, p := range others {
		d.must(p.Kill())
	}
	d.wipe(nodes...)
	for _, node := range nodes {
		d.must(node.Restart(t.Context()))
	}
	d.must(d.cluster.Init(t.Context(), 0))
	d.restart(others...)
	d.isBack(ada)
}

func TestTheStoreRestartsAndIsRestoredInTheMiddleOfAnUpgrade(t *testing.T) {
	for name, upgraded := range map[string][]cluster.Role{
		"only the store is upgraded": {cluster.Store},
		"all but the store is":       {cluster.Gateway, cluster.Worker},
		"all is, but not finished":   {cluster.Store, cluster.Gateway, cluster.Worker},
	} {
		t.Run(name, func(t *testing.T) {
			d := newUpgradeDrill(t, 1)
			for _, role := range upgraded {
				d.install(d.this, d.cluster.Processes(role)...)
			}
			era, nodes := d.era(), d.cluster.Processes(cluster.Store)
			d.step("a power cut of the store", func() {
				for _, node := range nodes {
					d.must(node.CutPower())
				}
				d.restart(nodes...)
			})
			owner := d.cluster.Process(d.listener.Session().Worker)
			d.step("the owner goes back to the last release", func() { d.install(d.released, owner) })
			d.crashOwner()
			d.wantOneHandshake()
			if d.era() != era {
				t.Errorf("era %d follows %d", d.era(), era)
			}
			d.loseChanges("late")
			d.restart(nodes...)
			d.callGoesOn(1) // An owner of either build hands its rooms back.
		})
	}
}

func TestRunbookDeclareARestoreOfASingleNode(t *testing.T) {
	d := newDrillWithNodes(t, 1)
	era, node := d.era(), d.cluster.Process("s1")
	declare := func() (string, error) {
		output, err := d.cluster.Command("recover", "--credentials", d.cluster.Credentials(credentials.Store), "--peers", d.cluster.Peers(0), "--data", node.Disk(), "--new-era").CombinedOutput()
		return string(output), err
	}
	if output, err := declare(); err == nil || !strings.Contains(output, "must be stopped") {
		t.Errorf("on a running store: %v: %s", err, output)
	}
	late := d.loseChanges("late")
	if output, err := declare(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	d.restart(node)
	d.callGoesOn(2)
	d.isBack(late)
	if d.era() <= era {
		t.Errorf("era %d follows %d", d.era(), era)
	}
	era = d.era()
	d.must(node.CutPower())
	d.restart(node)
	if d.era() != era {
		t.Error("the next start began an era too")
	}
}

func TestInitRefusesAnotherPlaceForARunningStore(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1})
	for place, succeeds := range map[string]bool{"1/1": true, "2/2": false} {
		output, err := c.Command("init", "--credentials", c.Credentials(credentials.Store), "--peers", c.Peers(0), "--shard", place).CombinedOutput()
		if (err == nil) != succeeds || !succeeds && !strings.Contains(string(output), "is shard 1/1") {
			t.Errorf("--shard %s: %v: %s", place, err, output)
		}
	}
}
