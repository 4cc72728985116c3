package crowd

import (
	"context"
	"errors"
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

// A meeting follows a script that uses every role, and whose outcome no fault may change.
// It notes what should not have happened, and the webhooks that the app is now owed.
type meeting struct {
	*Crowd
	ctx  context.Context
	stop context.CancelFunc
	room string
	// tag begins every text, and differs from that of the room's other meetings.
	tag string

	attendees []*attendee
	ada, bob  *attendee
	// silenced is when Ada heard that Bob is muted for good.
	silenced atomic.Int64
	// barredAbsent says that Ada's denial found its guest no longer waiting.
	barredAbsent atomic.Bool
	talking      sync.WaitGroup
}

// StartMeetings holds one meeting after another under each of some names, until ctx ends.
func (c *Crowd) StartMeetings(ctx context.Context, names int) {
	for i := range names {
		c.people.Go(func() {
			room, barred := fmt.Sprint(meetingPrefix, i), []string(nil)
			for number := 1; ; number++ {
				m := &meeting{Crowd: c, room: room, tag: fmt.Sprintf("%s#%d/", room, number)}
				m.ctx, m.stop = context.WithCancel(ctx)
				if !m.hold(&barred) {
					return
				}
			}
		})
	}
}

// hold reports whether the meeting came to its end. barred collects tokens that must never work again.
func (m *meeting) hold(barred *[]string) bool {
	defer func() {
		m.stop()
		m.talking.Wait()
		for _, a := range m.attendees {
			a.Close()
		}
	}()
	steps := []func(){m.gather, m.holdGuests, m.silence, m.chat, func() { m.remove(barred) }, m.lockAndReload, m.end}
	for _, step := range steps {
		if sleep(m.ctx, rand.N(300*time.Millisecond)) {
			step()
		}
	}
	return m.ctx.Err() == nil
}

var speaker = token.Grants{Publish: true, Subscribe: true}

func (m *meeting) gather() {
	m.ada = m.enter("ada", token.Grants{Subscribe: true, Moderate: true})
	if roster := m.ada.Roster(); len(roster.GetParticipants()) != 1 || roster.GetPolicy().GetLocked() {
		m.breach("the meeting began with {%v}", roster)
	}
	m.bob = m.enter("bob", speaker)
	m.enter("eve", token.Grants{})
	m.want(m.attend("rex", m.token("rex", token.Grants{Subscribe: true, Hidden: true})).Join(m.ctx), 0, "the recorder's join")
}

func (m *meeting) holdGuests() {
	for _, deny := range []bool{false, true} {
		name := fmt.Sprint(m.tag, "guest-", deny)
		signed := m.token(name, token.Grants{Subscribe: true, Wait: true})
		guest, joined := m.attend(name, signed), make(chan error, 1)
		guest.held.Store(true)
		go func() { joined <- guest.Join(m.ctx) }()
		select {
		case <-guest.waits:
		case err := <-joined:
			m.breach("%s did not wait: %v", name, err)
			return
		}
		sleep(m.ctx, rand.N(500*time.Millisecond))
		guest.held.Store(deny)
		// A guest who loses its connection is dropped, and then waits anew.
		for decided := false; !decided && m.ctx.Err() == nil; {
			err := m.decide(func() *client.Request {
				return m.ada.Submit(&signalpb.Change{Kind: &signalpb.Change_Admit{Admit: &signalpb.Admit{Identity: name, Deny: deny}}})
			})
			if code(err) != signalpb.Error_CODE_NOT_FOUND {
				m.want(err, 0, "deciding on a guest")
			}
			select {
			case err := <-joined:
				decided = true
				m.want(err, map[bool]signalpb.Error_Code{true: signalpb.Error_CODE_FORBIDDEN}[deny], name+"'s join")
			case <-guest.waits:
				sleep(m.ctx, 100*time.Millisecond)
			}
		}
		if deny {
			m.refuse(signed, "a denied guest's")
			m.expect(m.lastWordOn(name))
		} else {
			m.expect("guest.admitted "+name, "participant.joined "+name)
		}
	}
}

// lastWordOn returns the webhook that ends a denied guest's wait. One who had been dropped by then is only barred.
func (m *meeting) lastWordOn(guest string) string {
	if m.barredAbsent.Load() {
		return "guest.left " + guest
	}
	return "guest.denied " + guest
}

// silence takes the microphone from Bob, whose client never hears of it and talks on.
func (m *meeting) silence() {
	var track *client.Track
	m.want(m.decide(func() (r *client.Request) {
		track, r = m.bob.Publish(client.TrackConfig{Source: signalpb.Source_SOURCE_MICROPHONE})
		return r
	}), 0, "publishing")
	m.talking.Go(func() {
		for sleep(m.ctx, 20*time.Millisecond) {
			stamp := record.Stamp{Captured: m.Recorder.Now()}
			_ = track.Write(client.Sample{Data: stamp.Frame(60), Time: stamp.Captured, Level: 20}) // Ada counts what arrives.
		}
	})
	m.await(m.ada.hearsBob)
	change := &signalpb.GrantsChange{Participant: m.bob.Session().Participant, Microphone: new(false), Message: new(false)}
	m.want(m.decide(func() *client.Request { return m.ada.SetGrants(change) }), 0, "changing grants")
	m.expect("participant.granted")
	m.await(m.ada.sawMute)
	sleep(m.ctx, rand.N(time.Second))
	m.forbidden("unmuting", func() *client.Request {
		return m.bob.Submit(&signalpb.Change{Kind: &signalpb.Change_Mute{Mute: &signalpb.Mute{Track: track.ID()}}})
	})
	change = &signalpb.GrantsChange{Participant: change.Participant, Microphone: new(true)}
	m.forbidden("granting oneself", func() *client.Request { return m.bob.SetGrants(change) })
}

func (m *meeting) chat() {
	bob := m.bob.Session().Participant
	for _, a := range m.attendees[1:3] { // Bob and Eve.
		_ = a.SendLossy(0, "", m.text(unheard))
		m.forbidden("a message", func() *client.Request { return a.SendMessage(0, "", m.text(unheard)) })
	}
	_, _ = m.ada.SendLossy(bob, "", m.text(private)), m.ada.SendLossy(0, "", m.text(public))
	m.want(m.decide(func() *client.Request { return m.ada.SendMessage(bob, "", m.text(private)) }), 0, "a private message")
	m.want(m.decide(func() *client.Request { return m.ada.SendMessage(0, "", m.text(public)) }), 0, "a message")
	// One's own change comes after both in the feed.
	m.want(m.decide(func() *client.Request { return m.bob.SetAttributes(map[string]string{"hand": "up"}) }), 0, "raising a hand")
	if heard := m.bob.messages.Load(); heard != 2 {
		m.breach("bob heard %d messages of 2", heard)
	}
}

func (m *meeting) remove(barred *[]string) {
	carol := m.enter(m.tag+"carol", speaker)
	m.want(m.decide(func() *client.Request { return m.ada.Remove(carol.Session().Participant) }), 0, "a removal")
	m.expect("participant.left " + carol.name)
	m.refuse(carol.token, "a removed")
	// A room remembers a limited number of removals.
	*barred = append((*barred)[max(0, len(*barred)-20):], carol.token)
	m.refuse((*barred)[0], "an earlier meeting's removed")
}

func (m *meeting) lockAndReload() {
	m.call(http.MethodPatch, "/policy", `{"locked": true}`)
	m.refuse(m.token("stranger", speaker), "in a locked room a stranger's")
	m.bob = m.enter("bob", speaker)
	m.forbidden("after a reload, a message", func() *client.Request { return m.bob.SendMessage(0, "", m.text(unheard)) })
	roster := m.bob.Roster()
	if i := slices.IndexFunc(roster.GetParticipants(), func(p *signalpb.Participant) bool { return p.Identity == "bob" }); i < 0 ||
		roster.Participants[i].GetGrants().GetMicrophone() || roster.Participants[i].GetGrants().Microphone == nil || len(roster.Participants) != 4 {
		m.breach("after bob's reload the roster is {%v}", roster)
	}
}

func (m *meeting) end() {
	if err := m.ada.Err(); err != nil {
		m.breach("ada lost her call: %v", err)
	}
	if first, again := m.call(http.MethodDelete, "", ""), m.call(http.MethodDelete, "", ""); first != again {
		m.breach("ending gave %s, and its repeat %s", first, again)
	}
	m.expect("room.ended")
}

// breach ends this name's meetings, since the rest of the script would only add noise.
func (m *meeting) breach(format string, args ...any) {
	if m.ctx.Err() == nil {
		breach := record.Incident{Span: record.Span{From: m.Recorder.Now()}, Text: m.tag + " " + fmt.Sprintf(format, args...)}
		m.Recorder.Update(func(r *record.Record) { r.Breaches = append(r.Breaches, breach) })
	}
	m.stop()
}

func (m *meeting) expect(webhooks ...string) {
	for _, w := range webhooks {
		if m.ctx.Err() == nil {
			m.Recorder.Update(func(r *record.Record) {
				r.Owed = append(r.Owed, record.Owed{At: m.Recorder.Now(), Room: m.room, What: w})
			})
		}
	}
}

// await gives up only after longer than any storm.
func (m *meeting) await(signal chan struct{}) {
	select {
	case <-signal:
	case <-m.ctx.Done():
	case <-time.After(time.Minute):
		m.breach("ada waited for a minute to hear bob, or of his mute")
	}
}

func (m *meeting) token(identity string, grants token.Grants) string {
	return m.sign(token.Claims{Room: m.room, Identity: identity, Grants: grants})
}

func (m *meeting) enter(identity string, grants token.Grants) *attendee {
	a := m.attend(identity, m.token(identity, grants))
	m.want(a.Join(m.ctx), 0, identity+"'s join")
	if identity == "ada" {
		m.expect("room.started")
	}
	m.expect("participant.joined " + identity)
	return a
}

func (m *meeting) refuse(signed, whose string) {
	m.want(m.attend("", signed).Join(m.ctx), signalpb.Error_CODE_FORBIDDEN, whose+" token")
}

func (m *meeting) forbidden(what string, ask func() *client.Request) {
	m.want(m.decide(ask), signalpb.Error_CODE_FORBIDDEN, what)
}

// want takes the code 0 for success.
func (m *meeting) want(err error, want signalpb.Error_Code, what string) {
	if code(err) != want || want == 0 && err != nil {
		m.breach("%s gave %v, and not %v", what, err, want)
	}
}

func code(err error) signalpb.Error_Code {
	if refusal, ok := errors.AsType[*client.Error](err); ok {
		return refusal.Code
	}
	return 0
}

// decide repeats a request for as long as its refusal is temporary.
func (m *meeting) decide(ask func() *client.Request) error {
	for {
		err := ask().Wait(m.ctx)
		if refusal, ok := errors.AsType[*client.Error](err); !ok || !refusal.Temporary() || !sleep(m.ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// call repeats a change under one Idempotency-Key until it is decided, and returns the answer.
func (m *meeting) call(method, path, body string) string {
	for m.ctx.Err() == nil {
		switch status, answer := m.Admin(m.ctx, method, "/v1/rooms/"+m.room+path, m.tag+method, []byte(body)); status {
		case http.StatusOK:
			return string(answer)
		case 0, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
			sleep(m.ctx, 100*time.Millisecond)
		default:
			m.breach("%s %s gave %d %s", method, path, status, answer)
		}
	}
	return ""
}
