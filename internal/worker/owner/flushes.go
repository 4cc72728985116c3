package owner

import (
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A gateway is asked every flushRepeat, and has flushWait to answer. It acknowledges nothing more for longer than flushLifetime.
	flushRepeat, flushWait, flushLifetime = 250 * time.Millisecond, 2 * time.Second, 2500 * time.Millisecond
	// A move waits until it is connectWait old for a client that is still connecting, since that would not hear of it.
	connectWait = 4 * time.Second
)

// flushes has movers' gateways commit the packets that they have acknowledged, since a room takes nothing from a session that has ended.
// A gateway answers only once its client has connected, and has the packets that came before the question.
type flushes struct {
	*ownership
	people people
}

// flush is how far somebody's gateway has come. It is named by when it began.
type flush struct {
	began, asked time.Duration
	done         bool
	// answered says that her gateway has answered this or an earlier one.
	answered bool
}

func (f *flush) begin(now time.Duration) { *f = flush{began: now, answered: f.answered} }

// callOf returns a participant whose DTLS ends in a gateway that has a session, or else nil.
func (f *flushes) callOf(id uint32) *person {
	if p := f.people[id]; p != nil && len(p.sessions) > 0 && room.HasGatewayDTLS(f.state.Member(id)) {
		return p
	}
	return nil
}

// connectedAtGateway is also true of somebody who has only a second connection, on which she receives, once her gateway has answered.
func (p *person) connectedAtGateway() bool { return p.keyed || p.flush.answered }

// connecting reports that a participant has a call, and no connection yet.
func (f *flushes) connecting(id uint32) bool {
	p := f.callOf(id)
	return p != nil && !p.connectedAtGateway()
}

// awaitsConnection is connecting, and also asks her gateway.
func (f *flushes) awaitsConnection(id uint32) bool { return f.connecting(id) && f.ask(f.people[id]) }

// askAll reports whether any gateway of some calls has yet to flush, and asks those.
func (f *flushes) askAll(calls []*person) (waits bool) {
	for _, p := range calls {
		if p.connectedAtGateway() && f.ask(p) {
			waits = true
		}
	}
	return waits
}

// forget has the next question count as a new one.
func (f *flushes) forget(calls []*person) {
	for _, p := range calls {
		p.flush.begin(f.clock())
	}
}

// ask reports whether the answer has yet to come.
func (f *flushes) ask(p *person) bool {
	now := f.clock()
	if now-p.flush.began > flushLifetime {
		p.flush.begin(now)
	}
	if !p.flush.done && now-p.flush.asked >= flushRepeat {
		p.flush.asked = now
		p.tell(f.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Flush{Flush: uint64(p.flush.began)}}))
	}
	return !p.flush.done
}

func (*flushes) note(p *person, report *signalpb.Report) {
	p.flush.done = p.flush.done || report.Flushed != 0 && report.Flushed == uint64(p.flush.began)
	p.flush.answered = p.flush.answered || p.flush.done
}
