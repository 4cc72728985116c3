//go:build !race

package seeded

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// timeline plays a room whose store goes back without anybody declaring it, and knows who may return.
type timeline struct {
	*desk
	// welcome has each identity's last session in the running meeting, unless it was removed. It goes back with the disks.
	welcome map[string]*absentee
	all     []*absentee
	// restore puts the last copy back, with or without killing the room's owner.
	restore func(ownerDies bool)
}

// absentee is a session whose client may return at any later time, once.
type absentee struct {
	*deskSession
	identity string
	resume   *clusterpb.Attach
	// forked says that she has read records which the store has lost.
	forked bool
}

func (l *timeline) enter(identity string, s *deskSession) {
	l.w.Require(s.attached != nil, "P1", "%s does not get in: %v", identity, s.closed)
	l.w.tell("%s is participant %d of meeting %x", identity, s.attached.GetParticipant(), s.attached.GetLife())
	l.welcome[identity] = &absentee{deskSession: s, identity: identity, resume: s.ticketed()}
	l.all = append(l.all, l.welcome[identity])
}

func (l *timeline) copyDisks() {
	l.w.tell("the store's disks are copied")
	restore, welcome := l.backUpDisks(), maps.Clone(l.welcome)
	var end uint64
	if stored := l.w.Store.table.Room(l.room); stored != nil {
		end = stored.End
	}
	l.restore = func(ownerDies bool) {
		// Every other time the standby outlives its owner, and has had the time to catch up.
		fromStandby := ownerDies && l.standby() != nil && l.w.Seen["restores"]%2 == 1
		if fromStandby {
			l.w.Run(standbyLag)
		}
		l.w.tell("the copy is restored")
		l.w.Store.Depose(time.Second)
		if !l.w.Store.skipsRoll && !ownerDies && l.claim() != nil {
			restore()
			l.w.Seen["restores under a room that is handed back"]++
			return
		}
		l.w.Seen["restores"]++
		if ownerDies && l.claim() != nil {
			l.replace(l.owner())
		}
		if standby := l.standby(); standby != nil && fromStandby {
			restore()
			l.w.Seen["restores under a room that its standby hands back"]++
			return
		} else if standby != nil {
			l.replace(standby)
		}
		for _, s := range welcome {
			s.forked = s.forked || s.position > end
		}
		restore()
		l.welcome = maps.Clone(welcome)
	}
}

// standby returns the worker that would hand the room back in its owner's place, or nil.
func (l *timeline) standby() *Worker {
	if stored := l.w.Store.table.Room(l.room); !l.w.Store.skipsRoll && stored != nil && stored.Standby != nil {
		return l.w.workerOf(stored.Standby)
	}
	return nil
}

func (l *timeline) replace(worker *Worker) {
	worker.Kill()
	l.w.addWorker()
}

// wake has a client resume, and join again by itself whatever it is told.
func (l *timeline) wake(s *absentee) {
	w, welcome := l.w, l.welcome[s.identity] == s
	l.all = slices.DeleteFunc(l.all, func(other *absentee) bool { return other == s })
	w.tell("%s returns as participant %d of meeting %x", s.identity, s.resume.Participant, s.resume.MeetingId)
	if l.claim() == nil { // Her gateway ends the call.
		return
	}
	s.resume.Position = s.position
	switch answer := l.arrive(s.resume); {
	case !welcome:
		w.Require(answer.attached == nil && answer.closed.GetCode() != codeRejoin, "P1", "%s is let back, past a removal, an end, a phone or a loss", s.identity)
		w.Require(l.arrive(s.again(s.identity)).attached == nil, "P1", "%s joins again by herself, and is not welcome", s.identity)
		w.Seen["stays that stayed out"]++
	case answer.attached != nil:
		w.Require(!s.forked, "P2", "the feed of %s goes on in another log", s.identity)
		w.Seen["stays that went on"]++
	default:
		w.Require(answer.closed.GetCode() == codeRejoin, "P1", "%s is in the log, and is told %v", s.identity, answer.closed)
		l.enter(s.identity, l.arrive(s.again(s.identity)))
		w.Seen["stays that were continued"]++
	}
}

func (l *timeline) step() {
	w, identity := l.w, pick(l.w, "ada", "bob", "cy")
	if l.claim() == nil || l.state().Ended() { // It may have stood empty for too long.
		clear(l.welcome)
	}
	running := len(l.welcome) > 0
	switch n := w.random.IntN(12); {
	case n < 3:
		w.Run(time.Second) // So that her token is newer than any removal.
		l.enter(identity, l.arrive(l.asking(identity)))
	case n == 3 && l.welcome[identity] != nil:
		w.tell("%s is removed", identity)
		l.about(identity, `leave {}`)
		delete(l.welcome, identity)
	case n == 4 && running:
		w.tell("the meeting is ended")
		l.admin(`end {}`)
		clear(l.welcome)
	case n == 5 && running:
		w.addWorker()
		l.move(pick(w, (*Worker).Kill, (*Worker).Drain))
	case n == 6:
		l.copyDisks()
	case n == 7 || n == 8:
		l.restore(w.chance(0.5))
	case n > 8 && len(l.all) > 0:
		l.wake(pick(w, l.all...))
	}
}

// randomRestores has every owner and standby answer too late for the roll call.
func randomRestores(seed uint64) *World { return playRestores(seed, false) }

func playRestores(seed uint64, callsRoll bool) *World {
	l := &timeline{desk: &desk{w: New(seed), room: "desk", links: map[*Worker]*simConn{}}, welcome: map[string]*absentee{}}
	l.w.Store.skipsRoll = !callsRoll
	l.w.Run(time.Second)
	l.copyDisks()
	for range 30 {
		if l.w.broken == "" {
			l.step()
		}
	}
	return l.w
}

func TestRandomSchedulesOfRestores(t *testing.T) { playSeeds(t, randomRestores) }

// A room whose owner outlives a restore loses nothing, and nor does one whose standby has caught up.
func TestRandomSchedulesOfRollCalls(t *testing.T) {
	playSeeds(t, func(seed uint64) *World { return playRestores(seed, true) })
}
