package seeded

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// order is a change that a venue's app has asked for.
type order struct {
	command *clusterpb.Command
	// epoch is the id of the last meeting that had begun at its first try. A repeat through another gateway makes that the one of its own time.
	epoch uint64
	// answer is the first that came from a log, at answered.
	answer   *signalpb.Event
	answered time.Duration
}

// command has the app make a change in the meeting that is running.
func (v *venue) command(identity, change string) {
	if o := v.order(identity, change); o != nil {
		v.pursue(o, o.command)
	}
}

// order returns nil if there is no room, or it is yet to have its first meeting.
func (v *venue) order(identity, change string) *order {
	if v.claim() == nil || v.meeting == nil {
		return nil
	}
	id := uint64(len(v.orders) + 1)
	v.w.tell("the app's call %d asks for {%s} %s", id, change, identity)
	o := &order{epoch: v.meeting.id}
	o.command = &clusterpb.Command{Room: v.name, Id: id, MeetingIdImplied: true, Identity: identity, Change: changeOf(change)}
	v.locate(o.command)
	v.orders = append(v.orders, o)
	return o
}

// locate fills in what a gateway learns when it finds the room for a call's first try.
func (v *venue) locate(m *clusterpb.Command) {
	m.MeetingId, m.Position, m.FirstTriedUs = v.claim().Epoch, v.w.Store.table.Room(v.name).End, v.w.clock().UnixMicro()
	m.ClockSkewUs = v.w.skewOf(v.w.Gateways[0])
}

// pursue is a gateway that repeats a command until an owner has answered. Some of its copies arrive late.
func (v *venue) pursue(o *order, m *clusterpb.Command) {
	w, answered := v.w, false
	var try func()
	try = func() {
		claim := v.claim()
		if answered || claim == nil {
			return
		}
		if sw := w.workerOf(claim.Owner); !sw.dead {
			asked := w.Now
			near, far := w.link(&process{}, &sw.process, ms)
			sw.serve(far)
			listen(near, func(reply *clusterpb.FromWorker) {
				if outcome := reply.GetOutcome(); outcome != nil && !answered {
					answered = true
					v.checkAnswer(o, outcome, asked)
				}
				near.Close()
			})
			if w.chance(0.15) {
				near.holdUp(w.delay(), 300*ms)
			}
			m.Epoch = claim.Epoch
			near.Send(&clusterpb.ToWorker{Session: w.events, Kind: &clusterpb.ToWorker_Command{Command: m}})
		}
		m.Retry = true
		w.after(400*ms, nil, try)
	}
	try()
}

// commandWithKey has the app make a call with an idempotency key, and then again at other times, whatever the answer was.
func (v *venue) commandWithKey(identity, change string) {
	w, o := v.w, v.order(identity, change)
	if o == nil {
		return
	}
	o.command.Digest, o.command.Retry = o.command.Id, true
	for _, wait := range []time.Duration{0, w.delay(), w.delay()} {
		w.after(wait, nil, func() {
			m := proto.CloneOf(o.command)
			m.Attempt = w.random.Uint64()
			_, decided := v.outcomes[m.Id]
			w.Require(v.claim() != nil || !decided, "P1", "the log has gone, and with it the key of call %d", m.Id)
			// Another gateway knows nothing of the first try.
			if v.claim() != nil && w.chance(0.5) {
				o.epoch = v.meeting.id
				v.locate(m)
			}
			v.pursue(o, m)
		})
	}
}

// decide takes the event with which the log decides a command.
func (v *venue) decide(id uint64, e *signalpb.Event) {
	if id > uint64(len(v.orders)) {
		return // It is one attempt's refusal, and leaves the key free.
	}
	_, twice := v.outcomes[id]
	v.w.Require(!twice, "P1", "call %d is decided twice", id)
	saves := e.GetPolicy() != nil && v.meeting.ended // Between meetings it changes the saved room.
	// A removal may follow its meeting's end, but not the start of another.
	bars := e.GetBarred() != nil && v.meeting.ended && v.meetingOf(v.orders[id-1].epoch).id == v.meeting.id
	v.w.Require(e.GetRejected() != nil || saves || bars || v.goesOn(v.meetingOf(v.orders[id-1].epoch).id), "P1", "call %d reaches a later meeting", id)
	v.outcomes[id] = e.Position
}

// checkAnswer holds an answer to the log, and to the first answer. A new era since it was asked for may have lost either.
func (v *venue) checkAnswer(o *order, answer *signalpb.Event, asked time.Duration) {
	w, id := v.w, o.command.Id
	if asked < v.eraBegan || answer.GetRejected().GetRetryAfterMs() != 0 {
		return
	}
	position := v.outcomes[id]
	w.Require(position != 0 && answer.Position == position, "P1", "call %d is answered with {%v}, and the log has it at %d", id, answer, position)
	if o.answer != nil && o.answered > v.eraBegan {
		w.Seen["calls that were repeated under their key"]++
		w.Require(proto.Equal(answer, o.answer), "P1", "call %d is answered with {%v}, and then with {%v}", id, o.answer, answer)
	} else {
		o.answer, o.answered = answer, w.Now
	}
}

// lapseOfTheApp draws a call with a key, or any other lapse. After the first join, tokens are short-lived.
func (v *venue) lapseOfTheApp() {
	w, c := v.w, v.someone()
	if v.meeting != nil {
		v.tokenValidities = []time.Duration{200 * ms, 2 * time.Second, 20 * time.Second, time.Hour}
	}
	if c == nil || w.chance(0.7) {
		pick(w, v.lapse, v.lapseAtTheDoor)()
		return
	}
	switch w.random.IntN(5) {
	case 0: // A guest waits for longer than her token lasts, and has to come back.
		guest := v.call(pick(w, identities...), true, 0)
		w.after(3*time.Second, nil, func() { guest.conn.Close() })
	case 1:
		v.commandWithKey(c.identity, pick(w, `leave {}`, `grants {message: false}`))
	case 2:
		v.commandWithKey("", fmt.Sprintf(`message {topic: "notice %d"}`, len(v.orders)))
	default:
		v.commandWithKey("", `end {}`)
		w.after(w.upTo(pick(w, 30*ms, 40*time.Second)), nil, func() { v.call(pick(w, identities...), false, 0) })
	}
}
