package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// News about a worker goes to the store within firstReportGap. A lost link is
// repeated at that pace. Lost clients are repeated ever more rarely, since somebody
// behind a firewall stays lost for a whole call.
const (
	firstReportGap = 100 * time.Millisecond
	lastReportGap  = 5 * time.Second
)

// person names a participant across connections and gateways, so that each has one vote.
type person struct {
	room        string
	participant uint32
}

// reachReporter gathers whether one worker's clients can reach it, and decides when to tell the store.
type reachReporter struct {
	// attached has the person of each live session, and lost those that get no answer over UDP.
	attached, lost map[uint64]person

	// last is the newest report if it told of trouble, and else nil.
	last            *clusterpb.ReachReport
	changed         bool
	sent, sameSince time.Time
}

func newReachReporter() reachReporter {
	return reachReporter{attached: map[uint64]person{}, lost: map[uint64]person{}}
}

func (r *reachReporter) note(session uint64, lost bool) {
	who, live := r.attached[session]
	if _, was := r.lost[session]; !live || lost == was {
		return
	}
	r.changed = true
	if lost {
		r.lost[session] = who
	} else {
		delete(r.lost, session)
	}
}

func (r *reachReporter) forget(session uint64) {
	r.note(session, false)
	delete(r.attached, session)
}

// due returns the report to send now, or nil. A link that has just been lost starts
// a failover, so it never waits.
func (r *reachReporter) due(now time.Time, worker uint64, linkLost bool) *clusterpb.ReachReport {
	trouble := linkLost || len(r.lost) > 0
	changed := r.changed || linkLost != r.last.GetLinkLost()
	gap := firstReportGap
	switch {
	case !trouble && r.last == nil:
		return nil
	case linkLost && !r.last.GetLinkLost():
		gap = 0
	case !changed && !linkLost:
		gap = r.gap()
	}
	if now.Sub(r.sent) < gap {
		return nil
	}
	r.changed, r.sent = false, now
	if changed {
		r.sameSince = now
	}
	lost := distinct(r.lost)
	report := &clusterpb.ReachReport{
		Worker: worker, LinkLost: linkLost, Clients: uint32(len(distinct(r.attached))), ClientsLost: uint32(len(lost)), Rooms: byRoom(lost),
	}
	if !linkLost {
		report.ValidMs = uint32(3 * r.gap().Milliseconds())
	}
	r.last = report
	if !trouble {
		r.last = nil
	}
	return report
}

// gap returns how long after the last report an unchanged one is due.
func (r *reachReporter) gap() time.Duration {
	return min(max(r.sent.Sub(r.sameSince)/4, firstReportGap), lastReportGap)
}

// distinct returns the people of some sessions, sorted by room.
func distinct(sessions map[uint64]person) []person {
	return slices.Compact(slices.SortedFunc(maps.Values(sessions), func(a, b person) int {
		return cmp.Or(cmp.Compare(a.room, b.room), cmp.Compare(a.participant, b.participant))
	}))
}

func byRoom(lost []person) (rooms []*clusterpb.RoomReach) {
	for i, who := range lost {
		if i == 0 || who.room != lost[i-1].room {
			rooms = append(rooms, &clusterpb.RoomReach{Room: who.room})
		}
		last := rooms[len(rooms)-1]
		last.Lost = append(last.Lost, who.participant)
	}
	return rooms
}
