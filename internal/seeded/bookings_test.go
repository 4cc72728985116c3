//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// An app makes, changes, ends and deletes one saved room. Many of its calls are left undecided, and repeated much later.
func TestRandomSchedulesOfSavedRooms(t *testing.T) {
	playSeeds(t, func(seed uint64) *World {
		b := &booking{desk: deskOf(seed)}
		for step := 0; step < 60 && b.w.broken == ""; step++ {
			if b.meeting != nil && b.w.Now-b.meeting.began > 15*time.Second {
				b.awaitEnd() // The model could not tell whether a call came before its time-out.
			}
			pick(b.w, b.call, b.call, b.leaveUndecided, b.leaveUndecided, b.repeatOne, b.repeatOne, b.visit, b.pause, b.fail)()
			b.compare()
		}
		return b.w
	}, "repeats of undecided calls")
}

// booking is a room as docs/api.md says that it must be.
type booking struct {
	*desk
	// Either is nil if there is none.
	saved   *roomSettings
	meeting *bookedMeeting
	// tally counts what has happened so far.
	tally
	pending []bookedCall
}

type roomSettings struct {
	locked bool
	title  string
}

type bookedMeeting struct {
	roomSettings
	began              time.Duration
	visited, temporary bool
}

type tally struct{ starts, changes, deletions int }

// bookedCall is a call, and how things stood at its first try.
type bookedCall struct {
	*clusterpb.Command
	then tally
	// forRoom means that it was for the saved room too.
	forRoom bool
	// temporary means that its meeting was.
	temporary bool
}

func (s roomSettings) after(m *clusterpb.Command) roomSettings {
	if policy := m.Change.GetPolicy(); policy != nil {
		s.locked = policy.GetLocked()
	} else {
		s.title = m.Change.GetMetadata().GetValue()
	}
	return s
}

func (b *booking) draw() bookedCall {
	setting := pick(b.w, `policy {locked: true}`, `policy {locked: false}`, fmt.Sprintf(`metadata {value: "%v"}`, b.w.Now))
	m := pick(b.w, call(setting), call(setting), call(setting), creation(setting), creation(setting), call(`end {}`), deletion())
	m.Id, m.Temporary = b.w.random.Uint64(), m.Create && b.w.chance(0.3)
	temporary, visited := b.meeting != nil && b.meeting.temporary, b.meeting != nil && b.meeting.visited
	return bookedCall{b.undecided(m), b.tally, m.Delete || m.Change.GetEnd() == nil && !visited && !temporary, temporary}
}

// call makes one that is decided at its first try. It has no key, which would keep the log for long.
func (b *booking) call() {
	c := b.draw()
	c.Digest = 0
	b.locate(c.Command)
	if b.claim() != nil {
		c.Position = b.stored()
	}
	b.decide(c)
}

func (b *booking) leaveUndecided() {
	c := b.draw()
	if b.w.chance(0.9) { // Its key would keep the log for the rest of the run.
		c.Digest = 0
	}
	b.w.tell("undecided: {%v}", c.Command)
	b.pending = append(b.pending, c)
}

func (b *booking) repeatOne() {
	if len(b.pending) == 0 {
		return
	}
	c := b.pending[len(b.pending)-1]
	b.pending = slices.Delete(b.pending, len(b.pending)-1, len(b.pending))
	b.w.Seen["repeats of undecided calls"]++
	b.decide(c)
	if first := b.command(c.Command); b.w.chance(0.3) {
		b.fail()
		b.w.Require(proto.Equal(b.command(c.Command), first), "P1", "a repeat does not get the answer {%v}", first)
	}
}

// decide has the room decide a call, and holds the answer to the model.
func (b *booking) decide(c bookedCall) {
	w, code := b.w, b.settle(c.Command)
	w.tell("{%v} gets %v", c.Command, code)
	sameMeeting := c.then.starts == b.starts
	hasTarget := c.Create || b.meeting != nil || c.forRoom && b.saved != nil
	unlocks := c.Change.GetPolicy() != nil && !c.Change.GetPolicy().GetLocked()
	overruled := c.then.changes != b.changes && (unlocks || c.Create || c.Delete)
	if code != 0 {
		outlived := c.Create && !c.forRoom && b.meeting == nil
		w.Require(!sameMeeting || !hasTarget || overruled || outlived, "P1", "a call gets %v, though its target is there and no meeting has begun since", code)
		w.Require(code != notFound || !c.Delete || b.saved == nil, "P1", "a saved room is said to be gone")
		return
	}
	w.Require(hasTarget && (sameMeeting || c.Create), "P1", "a call reaches a later meeting, or the saved room that it was not for")
	wasLocked, wasSaved := b.locks(), b.saved != nil
	b.apply(c)
	w.Require(wasSaved || b.saved == nil || c.then.deletions == b.deletions, "P1", "a repeat saves a room that was deleted after it")
	w.Require(!overruled || b.locks() >= wasLocked, "P1", "a repeat lifts a lock that came after it")
}

// locks counts those of the saved room and of the present or next meeting.
func (b *booking) locks() (n int) {
	next := b.saved
	if b.meeting != nil {
		next = &b.meeting.roomSettings
	}
	for _, settings := range []*roomSettings{b.saved, next} {
		if settings != nil && settings.locked {
			n++
		}
	}
	return n
}

func (b *booking) apply(c bookedCall) {
	if c.Create {
		b.start()
		b.meeting.temporary = b.meeting.temporary || c.Temporary
		c.forRoom = !b.meeting.temporary && !c.temporary
	}
	if c.Delete {
		b.saved = nil
		b.changes++
		b.deletions++
	}
	if c.Change.GetEnd() != nil {
		b.meeting = nil
		return
	}
	b.changes++
	if b.meeting != nil {
		b.meeting.roomSettings = b.meeting.after(c.Command)
	}
	if c.forRoom {
		b.saved = new(b.settings().after(c.Command))
	}
}

func (b *booking) settings() roomSettings {
	if b.saved == nil {
		return roomSettings{}
	}
	return *b.saved
}

func (b *booking) start() {
	if b.meeting == nil {
		b.meeting = &bookedMeeting{roomSettings: b.settings(), began: b.w.Now}
		b.starts++
	}
}

// visit has a moderator or a stranger join, and leave again.
func (b *booking) visit() {
	admission := b.admission(fmt.Sprint("visitor at ", b.w.Now))
	admission.Grants.Moderate = b.w.chance(0.4)
	locked := b.meeting == nil && b.settings().locked || b.meeting != nil && b.meeting.locked
	s := b.join(admission)
	b.w.tell("a visitor gets in: %v", s.attached != nil)
	b.w.Require(s.attached != nil == (admission.Grants.Moderate || !locked), "P1", "the lock should be %v, and a join gets {%v}", locked, s.closed)
	if s.attached != nil {
		b.start()
		b.meeting.visited = true
		s.ask(`leave {}`)
	}
}

func (b *booking) awaitEnd() {
	if b.meeting != nil && b.meeting.locked && !b.settings().locked { // It would stand empty for an hour.
		b.admin(`end {}`)
	}
	for end := b.w.Now + time.Minute; b.meetingRuns() && b.w.Now < end && b.w.broken == ""; {
		b.w.Run(time.Second)
	}
	b.w.tell("the empty meeting is over")
	b.meeting = nil
}

// pause waits for the meeting to end, and often for its log to go.
func (b *booking) pause() {
	b.awaitEnd()
	for end := b.w.Now + pick(b.w, 0, 40*time.Second, 40*time.Second); b.claim() != nil && b.w.Now < end && b.w.broken == ""; {
		b.w.Run(time.Second)
	}
	b.w.tell("the log has gone: %v", b.claim() == nil)
}

func (b *booking) fail() {
	if b.claim() == nil || b.w.chance(0.5) {
		b.w.Store.Depose(b.w.upTo(time.Second))
		b.w.Run(3 * time.Second)
	} else {
		b.move(pick(b.w, (*Worker).Kill, (*Worker).Drain))
	}
}

// compare holds what the store has to the model.
func (b *booking) compare() {
	var saved, running, want *roomSettings
	if stored, ok := b.w.Store.table.Saved(b.room); ok {
		settings := &logpb.Saved{}
		mustUnmarshal(stored.Settings, settings)
		saved = &roomSettings{settings.GetPolicy().GetLocked(), settings.Metadata}
	}
	if b.meetingRuns() {
		state, err := replica.Load(b.log())
		if err != nil {
			panic(err)
		}
		running = &roomSettings{state.Policy().GetLocked(), state.RosterHead().Metadata}
	}
	if b.meeting != nil {
		want = &b.meeting.roomSettings
	}
	b.w.Require(fmt.Sprint(saved) == fmt.Sprint(b.saved), "P1", "the saved room is %v, and should be %v", saved, b.saved)
	b.w.Require(fmt.Sprint(running) == fmt.Sprint(want), "P1", "the meeting is %v, and should be %v", running, want)
}
