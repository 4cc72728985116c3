package placement

import (
	"cmp"
	"time"

	rules "github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
)

const (
	// LargeRoom is the size from which rooms are kept on separate workers. A large
	// room's handoff keeps a core busy, so two of them would wait for each other.
	LargeRoom = 500
	// newRoomSize stands in for people who have not joined yet, so that a
	// burst of new rooms does not all go to the worker that was emptiest.
	newRoomSize = 6
)

// demand is what a room asks of its worker, or all its rooms do.
type demand struct {
	// measured is what reports have shown. Only that gets a join refused.
	measured need
	// now adds the people whom no report covers yet, and the seats that were announced. Soon adds those who seem about to come.
	now, soon need
	// traffic is that of the people who have been measured.
	traffic, bytesPerSecond float64
	// young has the people of the rooms that are too new for any report to cover them, and as much of their cost as has shown.
	young need
}

func (d *demand) add(other demand, sign float64) {
	*d = demand{
		d.measured.plus(other.measured.times(sign)), d.now.plus(other.now.times(sign)), d.soon.plus(other.soon.times(sign)),
		d.traffic + sign*other.traffic, d.bytesPerSecond + sign*other.bytesPerSecond, d.young.plus(other.young.times(sign)),
	}
}

type room struct {
	name string
	roomlog.Traits
	measurement measurement
	demand
	// weight is the share of its owner that it will soon take.
	weight float64
	// opening is newRoomSize as a meeting begins, and then fades.
	opening float64

	owner      *worker
	claimed    time.Time
	released   bool
	releasedAt time.Time
	// previous had the room before its owner, and is nil if the placer does not know it.
	previous *worker
	// preloaded is the successor that was asked to load the room when its owner became a suspect.
	preloaded *worker
	standbys
	// next is where a planned move is about to take the room, and why is the reason.
	next *worker
	why  string
	// balancedAt is when it was last moved for balance.
	balancedAt time.Time
	crashHistory
	rescue
}

// seats is what the room is owed.
func (r *room) seats() int {
	if r.Ended {
		return 0
	}
	return max(r.present(), r.announced())
}

// present is the seats that the room cannot do without.
func (r *room) present() int { return int(max(r.Participants, 1)) }

func (r *room) announced() int { return int(min(r.Expected, rules.MaxParticipants)) }

func (r *room) large() bool { return r.seats() >= LargeRoom }

// largestFirst orders rooms so that the small ones fill the gaps.
func largestFirst(a, b *room) int {
	if a.weight != b.weight {
		return cmp.Compare(b.weight, a.weight)
	}
	return cmp.Compare(a.name, b.name)
}

// change keeps the workers' sums right while edit changes a room.
func (p *Placer) change(r *room, edit func()) {
	r.count(-1)
	edit()
	p.appraise(r)
	r.count(1)
}

// appraise brings a room's demand up to date.
func (p *Placer) appraise(r *room) {
	people := int(r.Participants)
	r.measured, r.traffic = r.measurement.covered(r.measurement.cost, people), r.measurement.covered(r.measurement.traffic, people).cost
	r.now = need{float64(r.seats()), r.measurement.estimate(people, people, p.usualCost)}
	r.young = (need{})
	if r.measured.seats == 0 {
		r.young = need{float64(people), r.measured.cost}
	}
	// A room that is filling is likely to go on, so its newcomers count twice.
	soon := max(r.seats(), int(max(2*float64(people)-r.measured.seats, r.opening)))
	r.soon = need{float64(soon), r.measurement.estimate(soon, people, p.usualCost)}
	if r.owner != nil {
		r.weight = r.soon.of(r.owner.capacity)
	}
}

// count adds the room to the workers' sums, or takes it out.
func (r *room) count(sign int) {
	w := cmp.Or(r.next, r.owner)
	w.add(r.demand, float64(sign))
	r.owner.participants += sign * int(r.Participants)
	if r.large() {
		w.large += sign
		r.owner.largeOwned += sign
	}
	if r.quarantined {
		r.owner.quarantined += sign
	}
	if r.next != nil {
		r.owner.leaving += sign
		w.bound = w.bound.plus(r.soon.times(float64(sign)))
	} else if r.standby != nil {
		r.standby.standsBy = r.standby.standsBy.plus(r.now.times(float64(sign)))
	}
}

// assign gives a room its owner, in place of any that it has.
func (p *Placer) assign(r *room, to *worker) {
	if r.owner != nil {
		r.disown()
	}
	r.owner, r.next, r.why, to.rooms[r.name] = to, nil, "", r
	p.appraise(r)
	r.count(1)
}

func (r *room) disown() {
	delete(r.owner.rooms, r.name)
	r.count(-1)
}
