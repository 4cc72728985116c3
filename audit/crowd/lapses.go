package crowd

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/client"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// A lapse is a scripted meeting in which a client's own network fails at the worst moment. Each reports
// whether it came to its check: a fault of the servers may take that moment away, but never change the outcome.
var lapses = map[string]func(*lapse) bool{
	"late-join":     (*lapse).lateJoin,
	"late-request":  (*lapse).lateRequest,
	"late-call":     (*lapse).lateCall,
	"repeated-join": (*lapse).repeatedJoin,
	"lost-grant":    (*lapse).lostGrant,
	"absent-guest":  (*lapse).absentGuest,
	"sleeper":       (*lapse).sleeper,
}

type lapse struct {
	*meeting
	travellers []*traveller
}

// traveller is somebody in a lapse, who keeps their events.
type traveller struct {
	*client.Client
	line
	joined chan error
	// invited says that the client asked for a token to join again, and waits counts its waiting rooms.
	invited atomic.Bool
	waits   atomic.Int32

	reading sync.Mutex
	events  []*signalpb.Event
}

// StartLapses plays each again and again under a name of its own, until ctx ends.
func (c *Crowd) StartLapses(ctx context.Context) {
	for name, script := range lapses {
		c.people.Go(func() {
			for number, going := 1, true; going; number++ {
				l := &lapse{meeting: &meeting{Crowd: c, room: name, tag: fmt.Sprintf("%s-%d-", name, number)}}
				l.ctx, l.stop = context.WithCancel(ctx)
				checked := script(l)
				going = l.ctx.Err() == nil
				if going && checked {
					c.Recorder.Update(func(r *record.Record) { r.Lapses = append(r.Lapses, name) })
				}
				l.stop()
				for _, t := range l.travellers {
					t.deliver()
					t.cut()
					t.Close()
				}
			}
		})
	}
}

var (
	chatter   = token.Grants{Message: new(true)}
	moderator = token.Grants{Message: new(true), Moderate: true}
)

// travel starts a join, once prepare has set the line up.
func (l *lapse) travel(name string, grants token.Grants, prepare func(*line)) *traveller {
	t, first := &traveller{joined: make(chan error, 1)}, rand.IntN(len(l.Gateways))
	prepare(&t.line)
	var err error
	t.Client, err = client.New(client.Config{
		Gateways: slices.Concat(l.Gateways[first:], l.Gateways[:first]), Token: l.token(l.tag+name, grants),
		Dial: t.dial, Listen: t.listen,
		RefreshToken: func(context.Context) (string, error) {
			t.invited.Store(true)
			return l.token(l.tag+name, grants), nil
		},
		OnWaitingRoom: func() { t.waits.Add(1) },
		OnEvent: func(e *signalpb.Event) {
			t.reading.Lock()
			defer t.reading.Unlock()
			t.events = append(t.events, e)
		},
	})
	if err != nil {
		panic(err) // The configuration is fixed.
	}
	l.travellers = append(l.travellers, t)
	go func() { t.joined <- t.Join(l.ctx) }()
	return t
}

func sound(*line) {}

func (l *lapse) arrive(name string, grants token.Grants, prepare func(*line)) *traveller {
	t := l.travel(name, grants, prepare)
	l.want(<-t.joined, 0, name+"'s join")
	return t
}

// saw returns the first event that matches, or nil.
func (t *traveller) saw(matches func(*signalpb.Event) bool) *signalpb.Event {
	t.reading.Lock()
	defer t.reading.Unlock()
	if i := slices.IndexFunc(t.events, matches); i >= 0 {
		return t.events[i]
	}
	return nil
}

func (t *traveller) heard(topic string) bool {
	return t.saw(func(e *signalpb.Event) bool { return e.GetMessage().GetTopic() == topic }) != nil
}

// within reports whether something came to hold in time.
func (l *lapse) within(timeout time.Duration, holds func() bool) bool {
	for end := time.Now().Add(timeout); !holds(); {
		if time.Now().After(end) || !sleep(l.ctx, 10*time.Millisecond) {
			return false
		}
	}
	return true
}

// longerThanAnyStorm bounds the waits for what must happen.
const longerThanAnyStorm = 2 * time.Minute

func (l *lapse) say(t *traveller, topic string) {
	l.want(l.decide(func() *client.Request { return t.SendMessage(0, topic, nil) }), 0, "a message")
}

func (l *lapse) finish(host *traveller) { l.want(l.decide(host.EndRoom), 0, "ending the meeting") }

// lateJoin lets Ada's first try arrive after her meeting has ended, and her resume after the next has begun.
func (l *lapse) lateJoin() bool {
	ada := l.arrive("ada", chatter, (*line).holdNext)
	bob := l.arrive("bob", moderator, sound)
	ada.cut()
	l.finish(bob)
	sleep(l.ctx, rand.N(2*time.Second))
	ada.deliver()
	sleep(l.ctx, rand.N(300*time.Millisecond))
	carol := l.arrive("carol", moderator, sound)
	for range 8 {
		l.say(carol, "in the next meeting")
	}
	ada.mend()
	over := l.within(longerThanAnyStorm, func() bool { return ada.Err() != nil || ada.heard("in the next meeting") })
	if ada.heard("in the next meeting") {
		l.breach("ada's feed ran on into the next meeting")
	} else if !over {
		l.breach("ada was never told of her meeting's end")
	}
	if roster := carol.Roster(); len(roster.GetParticipants()) != 1 {
		l.breach("a late copy of ada's join entered the next meeting: {%v}", roster)
	}
	l.finish(carol)
	return true
}

// lateRequest lets Hal's first copies of two requests, and a resume that he gave up, arrive after he has undone one of them.
func (l *lapse) lateRequest() bool {
	host := l.arrive("host", moderator, sound)
	defer l.finish(host)
	hal := l.arrive("hal", chatter, sound)
	hand := func(value string) *client.Request { return hal.SetAttributes(map[string]string{"hand": value}) }
	hal.holdNext()
	hal.stall()
	hand("up")
	outcome := hal.SendMessage(0, "once", nil).Wait(l.ctx)
	if l.decide(func() *client.Request { return hand("down") }) != nil {
		return false
	}
	hal.deliver()
	sleep(l.ctx, 300*time.Millisecond)
	l.say(hal, "afterwards")
	if !l.within(longerThanAnyStorm, func() bool { return host.heard("afterwards") || host.invited.Load() }) {
		l.breach("hal's message was acknowledged, and the host never got it")
	}
	if host.invited.Load() || hal.invited.Load() {
		return false // One of them timed out.
	}
	heard, last := 0, ""
	host.saw(func(e *signalpb.Event) bool {
		last = cmp.Or(e.GetAttributes().GetValues()["hand"], last)
		if e.GetMessage().GetTopic() == "once" {
			heard++
		}
		return false
	})
	if last != "down" || heard > 1 || (heard == 1) != (outcome == nil) {
		l.breach("after late copies hal's hand is %s, and a message that gave %v came %d times", last, outcome, heard)
	}
	return true
}

// lateCall repeats the call that ended a meeting, under its key, once the next has begun.
func (l *lapse) lateCall() bool {
	l.arrive("host", moderator, sound)
	first := l.call(http.MethodDelete, "", "")
	sleep(l.ctx, rand.N(2*time.Second))
	ivy := l.arrive("ivy", moderator, sound)
	if again := l.call(http.MethodDelete, "", ""); again != first {
		l.breach("ending gave %s, and its repeat in the next meeting %s", first, again)
	}
	l.finish(ivy)
	return true
}

// repeatedJoin greets Dan between his join and the repeat that he gets an answer to.
func (l *lapse) repeatedJoin() bool {
	host := l.arrive("host", moderator, sound)
	defer l.finish(host)
	dan := l.travel("dan", chatter, func(line *line) { line.deaf.Store(true) })
	joins := func(e *signalpb.Event) bool { return e.GetJoined() != nil }
	if !l.within(2*time.Second, func() bool { return host.saw(joins) != nil }) {
		return false
	}
	dan.cut()
	id := host.saw(joins).GetJoined().Id
	err := l.decide(func() *client.Request { return host.SendMessage(id, "welcome", nil) })
	dan.mend()
	l.want(<-dan.joined, 0, "dan's join")
	l.say(dan, "hello")
	if err != nil || dan.Session().Participant != id {
		return false // He timed out first.
	}
	if !l.within(longerThanAnyStorm, func() bool { return dan.heard("hello") }) || !dan.heard("welcome") {
		l.breach("dan had to repeat his join, and never got a message that was acknowledged")
	}
	return true
}

// lostGrant takes Fay's right to send and read while the answer to her message is lost.
func (l *lapse) lostGrant() bool {
	host := l.arrive("host", moderator, sound)
	defer l.finish(host)
	fay := l.arrive("fay", chatter, sound)
	id := fay.Session().Participant
	fay.deaf.Store(true)
	sent := fay.SendMessage(0, "last words", nil)
	if !l.within(2*time.Second, func() bool { return host.heard("last words") }) {
		return false
	}
	fay.cut()
	l.say(host, "before")
	err := l.decide(func() *client.Request {
		return host.SetGrants(&signalpb.GrantsChange{Participant: id, Message: new(false)})
	})
	l.say(host, "after")
	fay.mend()
	// One's own change comes after all of those in the feed.
	_ = l.decide(func() *client.Request { return fay.SetAttributes(map[string]string{"hand": "up"}) })
	outcome := sent.Wait(l.ctx)
	if err != nil || fay.invited.Load() || fay.Err() != nil {
		return false // She timed out first.
	}
	l.within(longerThanAnyStorm, func() bool { return fay.saw(func(e *signalpb.Event) bool { return e.GetAttributes() != nil }) != nil })
	if outcome != nil || !fay.heard("before") || fay.heard("after") {
		l.breach("fay's message was read, and gave %v; she got the one before her loss: %v, and after: %v", outcome, fay.heard("before"), fay.heard("after"))
	}
	return true
}

// absentGuest ends the meeting while Gus, who waits for it, is offline.
func (l *lapse) absentGuest() bool {
	host := l.arrive("host", moderator, sound)
	gus := l.travel("gus", token.Grants{Message: new(true), Wait: true}, sound)
	if !l.within(longerThanAnyStorm, func() bool { return gus.waits.Load() > 0 }) {
		l.breach("gus never got to the waiting room")
	}
	gus.cut()
	l.finish(host)
	sleep(l.ctx, rand.N(2*time.Second))
	waited := gus.waits.Load()
	gus.mend()
	l.within(longerThanAnyStorm, func() bool { return gus.Err() != nil || gus.waits.Load() > waited })
	if code(gus.Err()) != signalpb.Error_CODE_GONE {
		l.breach("gus waited for a meeting that has ended, and is not told so (%v)", gus.Err())
	}
	return true
}

// sleeper removes Eve after she has timed out, and then wakes her.
func (l *lapse) sleeper() bool {
	host := l.arrive("host", moderator, sound)
	defer l.finish(host)
	eve := l.arrive("eve", chatter, sound)
	eve.cut()
	if !l.within(longerThanAnyStorm, func() bool { return host.saw(func(e *signalpb.Event) bool { return e.GetLeft() != nil }) != nil }) {
		return false
	}
	l.call(http.MethodDelete, "/participants/"+l.tag+"eve", "")
	eve.mend()
	if !l.within(longerThanAnyStorm, func() bool { return eve.Err() != nil || eve.invited.Load() }) {
		l.breach("eve was removed while she slept, and is told nothing")
	} else if eve.invited.Load() {
		l.breach("eve was removed while she slept, and is invited back")
	}
	return true
}
