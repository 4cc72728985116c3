package health

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// A link from every gateway to every worker would cost more than all else in an idle fleet. So a worker is watched by
// only a few gateways, its witnesses. They are too few to stand for a majority: a third of the gateways
// has most of a worker's five witnesses one time in five. So a verdict takes their word only if it is pooled over
// many workers, and otherwise the leader asks all gateways. See journal/witnesses.md.

const (
	// witnessesEach is the fewest that a worker has, if there are so many gateways.
	witnessesEach = 5
	// fewestWitnessed lets a gateway tell its own trouble from a worker's or the store's.
	fewestWitnessed = 12
	// All gateways are asked about a worker that inquireAfter of them have lost, but about maxInquiries at a time.
	inquireAfter, maxInquiries = 2, 16
	// inquiryTakes covers the leader's next word to the gateways, and a dial that gets no answer.
	inquiryTakes = 700 * time.Millisecond
	// fewestPooled is the witnesses of the smallest mass silence that sampling can meet.
	fewestPooled = 3 * witnessesEach
	// agreementLifetime covers the stragglers of a lost zone. They are those with the fewest witnesses left, and would not agree by themselves.
	agreementLifetime = time.Second
)

// Arc is the workers' ids from First up to, but not including, End. They wrap around, and equal values mean all.
type Arc struct{ First, End uint64 }

// Contains reports whether an id is in the arc.
func (a Arc) Contains(id uint64) bool { return id-a.First <= a.End-a.First-1 }

// among returns where the arc begins among sorted ids, and how many of them it contains.
func (a Arc) among(ids []uint64) (first, count int) {
	first, _ = slices.BinarySearch(ids, a.First)
	end, _ := slices.BinarySearch(ids, a.End)
	if a.End <= a.First {
		end += len(ids)
	}
	return first, end - first
}

// Duty is the workers that a gateway must keep a link to and report on. Its zero value is all of them.
type Duty struct {
	Arc
	// Inquiries is sorted, and then filled with zeros.
	Inquiries [maxInquiries]uint64
}

// DutyOf is the inverse of [Duty.Message].
func DutyOf(m *clusterpb.WitnessDuty) Duty {
	d := Duty{Arc: Arc{m.GetFirst(), m.GetEnd()}}
	copy(d.Inquiries[:], m.GetInquiries())
	return d
}

// Message returns nil for all workers.
func (d *Duty) Message() *clusterpb.WitnessDuty {
	if d.First == d.End {
		return nil
	}
	inquiries := slices.DeleteFunc(slices.Clone(d.Inquiries[:]), func(id uint64) bool { return id == 0 })
	return &clusterpb.WitnessDuty{First: d.First, End: d.End, Inquiries: inquiries}
}

// Covers reports whether a worker is part of the duty.
func (d *Duty) Covers(id uint64) bool { return d.Contains(id) || slices.Contains(d.Inquiries[:], id) }

// panel says which gateways witness which workers. Each gateway has a place on the ring of the workers' ids,
// and its arc begins there. So shards agree with each other, and a process that comes or goes changes few links.
type panel struct {
	// These three are sorted.
	gateways        []string
	places, workers []uint64
	// arcs is nil if the gateways have changed since it was made.
	arcs      map[string]Arc
	inquiries [maxInquiries]uint64
	// agreed is when half of the witnesses of all doubted workers, taken together, had last lost theirs.
	agreed time.Time
}

func place(gateway string) uint64 {
	sum := sha256.Sum256([]byte(gateway))
	return binary.BigEndian.Uint64(sum[:])
}

// arcOf also serves for a gateway that has not been heard lately, which must keep about the links that it has.
func (pn *panel) arcOf(gateway string) Arc {
	if arc, known := pn.arcs[gateway]; known {
		return arc
	}
	if len(pn.places) <= witnessesEach || len(pn.workers) <= fewestWitnessed {
		return Arc{}
	}
	first := place(gateway)
	reach := func(ring []uint64, steps int) uint64 {
		i, _ := slices.BinarySearch(ring, first)
		return ring[(i+steps)%len(ring)] - first
	}
	return Arc{first, first + max(reach(pn.places, witnessesEach), reach(pn.workers, fewestWitnessed))}
}

func (pn *panel) witnesses(gateway string, id uint64) bool {
	arc, heard := pn.arcs[gateway]
	return heard && arc.Contains(id)
}

// SetGateways takes the sorted names of the gateways that could report a lost worker.
func (m *Monitor) SetGateways(names []string) {
	if pn := &m.panel; !slices.Equal(names, pn.gateways) {
		m.evidence.gateways, pn.gateways, pn.places, pn.arcs = len(names), names, pn.places[:0], nil
		for _, name := range names {
			pn.places = append(pn.places, place(name))
		}
		slices.Sort(pn.places)
	}
}

// appointWitnesses draws the arcs afresh if any gateway or listed worker has come or gone.
func (m *Monitor) appointWitnesses() {
	pn, listed := &m.panel, make([]uint64, 0, len(m.workers))
	for _, w := range m.workers {
		if w.work.Listed() || w.Alive() {
			listed = append(listed, w.ID)
		}
	}
	if pn.arcs != nil && slices.Equal(listed, pn.workers) {
		return
	}
	pn.workers, pn.arcs = listed, make(map[string]Arc, len(pn.gateways))
	witnesses := make(map[uint64]int, len(listed))
	for _, gateway := range pn.gateways {
		arc := pn.arcOf(gateway)
		pn.arcs[gateway] = arc
		first, count := arc.among(listed)
		for i := range count {
			witnesses[listed[(first+i)%len(listed)]]++
		}
	}
	for _, w := range m.workers {
		w.witnesses = witnesses[w.ID]
	}
}

// presumedUnlinked reports that all of a worker's witnesses have lost it, and that the other gateways have not had their say.
func (m *Monitor) presumedUnlinked(w *Worker) bool {
	return w.witnesses > 0 && w.lostWitnesses == w.witnesses && !w.inquiry.Lasted(m.now, inquiryTakes)
}

// poolWitnesses takes the word on all the doubted workers together. A lost zone takes some witnesses of
// each worker along, and they count as heard for a second yet.
func (m *Monitor) poolWitnesses() {
	var witnesses, lost int
	for _, w := range m.workers {
		if !w.Failed() && w.doubted() {
			witnesses, lost = witnesses+w.witnesses, lost+w.lostWitnesses
		}
	}
	if m.evidence.guarded(m.now) && witnesses >= fewestPooled && 2*lost >= witnesses {
		m.panel.agreed = m.now
	}
}

// confirmed reports whether gateways have lost a worker that the store has lost.
func (m *Monitor) confirmed(w *Worker) bool {
	pooled := w.witnesses < m.evidence.gateways && m.now.Sub(m.panel.agreed) < agreementLifetime //mutant:pooled-witnesses
	return w.lostLinks > 0 && (2*w.lostLinks >= m.evidence.gateways || pooled)
}

// inquire chooses the workers on which a verdict may be waiting for the word of more gateways.
func (m *Monitor) inquire() {
	var open []*Worker
	for _, w := range m.workers {
		disputed := w.lostLinks >= inquireAfter
		if w.doubted() { // In a lost zone, it may have lost all of its witnesses too.
			heldBack := m.evidence.guarded(m.now) && w.Lost() && !m.confirmed(w)
			disputed = heldBack && (disputed || m.now.Sub(m.panel.agreed) < agreementLifetime)
		}
		if !w.Failed() && w.work.Listed() && disputed { //mutant:inquiries
			open = append(open, w)
		}
	}
	// Those that are being asked about have more reports, and so stay, unless another's witnesses say worse.
	slices.SortStableFunc(open, func(a, b *Worker) int {
		return cmp.Or(cmp.Compare(b.lostWitnesses*a.witnesses, a.lostWitnesses*b.witnesses), cmp.Compare(b.lostLinks, a.lostLinks))
	})
	open = open[:min(len(open), maxInquiries)]
	inquiries := m.panel.inquiries[:0]
	for _, w := range m.workers {
		w.inquiry.Track(m.now, slices.Contains(open, w))
		if w.inquiry.Holds() {
			inquiries = append(inquiries, w.ID)
		}
	}
	clear(m.panel.inquiries[len(inquiries):])
}

// DutyFor returns the workers that a gateway must report on.
func (m *Monitor) DutyFor(gateway string) Duty {
	return Duty{m.panel.arcOf(gateway), m.panel.inquiries}
}

// Witnesses counts the gateways that must keep a link to the worker.
func (w *Worker) Witnesses() int { return w.witnesses }
