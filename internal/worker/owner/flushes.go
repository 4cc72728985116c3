package owner

import (
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A gateway is asked every flushRepeat, and has flushWait to answer. It acknowledges nothing more for longer than flushLifetime.
	flushRepeat, flushWait, flushLifetime = 250 * time.Millisecond, 2 * time.Second, 2500 * time.Millisecond
)

// flushes has movers' gateways commit the packets that they have acknowledged, since a room takes nothing from a session that has ended.
type flushes struct {
	*ownership
	people people
}

// flush is how far somebody's gateway has come. It is named by when it began.
type flush struct {
	began, asked time.Duration
	done         bool
}

// awaits reports whether a participant's gateway has yet to flush, and then asks it to.
func (f *flushes) awaits(id uint32) bool {
	p, now := f.people[id], f.clock()
	hasCall := p != nil && len(p.sessions) > 0 && p.keyed
	if !hasCall || !room.HasGatewayDTLS(f.state.Member(id)) {
		return false
	}
	if now-p.flush.began > flushLifetime {
		p.flush = flush{began: now}
	}
	if !p.flush.done && now-p.flush.asked >= flushRepeat {
		p.flush.asked = now
		p.tell(f.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Flush{Flush: uint64(p.flush.began)}}))
	}
	return !p.flush.done
}

func (*flushes) note(p *person, report *signalpb.Report) {
	p.flush.done = p.flush.done || report.Flushed != 0 && report.Flushed == uint64(p.flush.began)
}
