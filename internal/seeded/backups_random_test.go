//go:build !race

package seeded

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// ruling is the last removal or readmission of an identity.
type ruling struct {
	at      time.Duration
	removed bool
}

// archive plays an operator who backs a room's removals up, and restores any of those backups at any time.
type archive struct {
	*desk
	// rulings go back with the disks, unless a worker hands the room back.
	rulings map[string]ruling
	// signedUs is when every token was issued.
	signedUs int64
	backups  []roomBackup
	// putDisksBack goes back to the last copy of the store's disks.
	putDisksBack func(workersDie bool)
}

type roomBackup struct {
	log     *clusterpb.RestoreLog
	rulings map[string]ruling
}

var archivedPeople = []string{"ada", "bob", "cy"}

func (a *archive) copyDisks() {
	a.w.tell("the store's disks are copied")
	putBack, rulings := a.backUpDisks(), maps.Clone(a.rulings)
	a.putDisksBack = func(workersDie bool) {
		a.w.tell("the copy is put back, and the workers die: %t", workersDie)
		a.w.Store.Depose(time.Second)
		if workersDie {
			a.replaceWorkers()
			a.rulings = maps.Clone(rulings)
		}
		putBack()
		a.w.Run(5 * time.Second)
	}
}

func (a *archive) replaceWorkers() {
	for _, worker := range a.w.Workers {
		if !worker.dead {
			worker.Kill()
			a.w.addWorker()
		}
	}
}

func (a *archive) takeBackup() {
	a.w.tell("backup %d is taken", len(a.backups))
	state := a.state()
	log := &clusterpb.RestoreLog{LogId: state.LogID(), Removals: state.RemovalsInForce(time.Duration(a.w.clock().UnixNano()))}
	a.backups = append(a.backups, roomBackup{log, maps.Clone(a.rulings)})
}

func (a *archive) restoreBackup(n int) {
	backup := a.backups[n]
	if len(backup.log.Removals) == 0 {
		return
	}
	a.w.tell("backup %d is restored", n)
	a.command(&clusterpb.Command{Restore: backup.log})
	for identity, backedUp := range backup.rulings {
		switch live := a.rulings[identity]; {
		case !backedUp.removed:
		case backedUp.at > live.at:
			a.rulings[identity] = backedUp
			a.w.Seen["removals that a restore brought back"]++
		case !live.removed:
			a.w.Seen["readmissions that outlasted a restore"]++
		}
	}
}

func (a *archive) remove(identity string) {
	a.w.tell("%s is removed", identity)
	a.w.Require(a.about(identity, `leave {}`) == 0, "schedule", "%s cannot be removed", identity)
	a.rulings[identity] = ruling{a.w.Now, true}
}

func (a *archive) readmit(identity string) {
	a.w.tell("%s is readmitted", identity)
	a.admin(fmt.Sprintf(`readmit {identity: %q}`, identity))
	a.rulings[identity] = ruling{a.w.Now, false}
}

// tryToken has somebody come with her first token, and leave again.
func (a *archive) tryToken(identity string) {
	join := a.asking(identity)
	join.Admission.IssuedUs = a.signedUs
	session, removed := a.arrive(join), a.rulings[identity].removed
	a.w.Require((session.attached == nil) == removed, "P1", "%s was last removed: %t, and her join ends with {%v}", identity, removed, session.closed)
	if session.attached != nil {
		session.ask(`leave {}`)
	}
}

func (a *archive) step() {
	w, identity := a.w, pick(a.w, archivedPeople...)
	running := !a.state().Ended()
	switch n := w.random.IntN(20); {
	case n < 4 && a.rulings[identity].removed:
		a.readmit(identity)
	case n < 6 && running:
		a.remove(identity)
	case n == 6:
		a.copyDisks()
	case n < 10:
		a.takeBackup()
	case n < 13:
		a.putDisksBack(w.chance(0.7))
	case n == 13:
		w.addWorker()
		a.move(pick(w, (*Worker).Kill, (*Worker).Drain))
	case n == 14 && running:
		w.tell("the meeting is ended")
		a.admin(`end {}`)
	case len(a.backups) > 0:
		a.restoreBackup(w.random.IntN(len(a.backups)))
	}
	w.Run(time.Second)
	for _, each := range archivedPeople {
		a.tryToken(each)
	}
}

func randomBackups(seed uint64) *World {
	a := &archive{desk: deskOf(seed), rulings: map[string]ruling{}}
	a.signedUs = a.w.clock().UnixMicro()
	a.w.Run(time.Second)
	a.tryToken("host")
	a.remove("eve") // Her removal keeps the log between meetings.
	a.copyDisks()
	for range 30 {
		if a.w.broken == "" {
			a.step()
		}
	}
	return a.w
}

// Whichever backups are restored, on whichever disks, the later of an identity's removal and readmission decides whether she gets in.
func TestRandomSchedulesOfBackups(t *testing.T) { playSeeds(t, randomBackups) }
