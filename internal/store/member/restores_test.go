package member

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/store/logfile"
)

// This file is a seeded simulation of a shard's disks, in virtual time. The real rules compare their logs, while all disks are restored
// again and again, operators begin eras, clocks go back, and a minority of nodes return on any disk that they ever had. Raft is only copying.

var seeds = flag.Uint64("member.seeds", 1000, "how many schedules TestRandomSchedulesOfRestores plays")

func TestRandomSchedulesOfRestores(t *testing.T) {
	seen := map[string]int{}
	for seed := range *seeds {
		s := newDiskSim(t, seed, seen)
		for range 80 {
			s.step()
		}
	}
	for _, event := range []string{"a fork was settled", "a fork was left to an operator"} {
		if seen[event] < int(*seeds)/50 {
			t.Errorf("%s only %d times", event, seen[event])
		}
	}
}

// The random schedules rarely come here. Two disks are in a lineage that the clock puts after all that the third has heard of, and yet the third is the present one.
func TestAnEraThatOnlySeemsAbandonedLosesNoWrite(t *testing.T) {
	s := newDiskSim(t, 1, map[string]int{})
	lagging := s.disks[1]
	s.now = s.now.Add(time.Hour)
	s.compare(ruling{})
	s.write(1)
	branch := s.disks[0]
	s.disks[1], s.log, s.acked, s.now = lagging, simDisk{}, nil, s.now.Add(-time.Hour/2)
	s.compare(ruling{Gone: []string{"a", "c"}})
	s.write(1)
	s.disks[0], s.disks[2] = branch, branch // The first is back on an old disk, and the last has missed the write.
	s.compare(ruling{})
	if s.log.Store != 0 {
		t.Error("the nodes go on without an operator")
	}
}

// simDisk is a value, so a copy of it is a backup.
type simDisk struct {
	storeEra
	holders []string
	past    comparisons
	end     logfile.Position
	vote    uint64
	writes  []int
}

type diskSim struct {
	t      *testing.T
	random *rand.Rand
	story  []string
	seen   map[string]int

	now        time.Time
	clocksSlip bool

	names   []string
	disks   []simDisk
	backups [][]simDisk
	// former has the earlier disks of the minority that may return on those.
	former [][]simDisk

	// log is the running cluster's, or zero if there is none.
	log simDisk
	// acked has the writes that were acknowledged since an operator last gave any up.
	acked []int
}

func newDiskSim(t *testing.T, seed uint64, seen map[string]int) *diskSim {
	s := &diskSim{t: t, random: rand.New(rand.NewPCG(seed, 0)), seen: seen, now: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), clocksSlip: seed%2 == 1}
	s.names = []string{"a", "b", "c", "d", "e"}[:3+2*(seed%5/4)]
	s.disks, s.former = make([]simDisk, len(s.names)), make([][]simDisk, len(s.names)/2)
	s.tell("seed %d", seed)
	s.compare(ruling{Found: 1})
	s.write(1)
	s.backups = [][]simDisk{slices.Clone(s.disks)}
	return s
}

func (s *diskSim) tell(format string, args ...any) {
	s.story = append(s.story, fmt.Sprintf(format, args...))
}

func (s *diskSim) fail(format string, args ...any) {
	s.tell(format, args...)
	s.t.Fatal(strings.Join(s.story, "\n"))
}

func (s *diskSim) step() {
	s.now = s.now.Add(time.Minute)
	for i := range s.former {
		s.former[i] = append(s.former[i], s.disks[i])
	}
	switch n := s.random.IntN(20); {
	case n < 5:
		s.write(0.7)
	case n < 9:
		s.restart(ruling{})
	case n < 14:
		s.returnOnAnOldDisk(s.random.IntN(len(s.former)))
	case n < 16:
		which := s.random.IntN(len(s.backups))
		s.tell("backup %d is restored", which)
		s.disks, s.log, s.acked = slices.Clone(s.backups[which]), simDisk{}, nil
		s.restart(ruling{NewEra: s.random.IntN(4) == 0})
	case n == 16:
		s.tell("backup %d is taken", len(s.backups))
		s.backups = append(s.backups, slices.Clone(s.disks))
	case n == 17:
		survivor := s.random.IntN(len(s.names))
		for i, d := range s.disks {
			if d.Era > s.disks[survivor].Era { // It is truly gone, or it would be one old disk more than a minority.
				s.disks[i] = simDisk{}
			}
		}
		s.log, s.acked = simDisk{}, nil
		s.restart(ruling{Gone: slices.Delete(slices.Clone(s.names), survivor, survivor+1)})
	case s.clocksSlip:
		s.tell("the clock goes back")
		s.now = s.now.Add(-time.Duration(s.random.Int64N(int64(time.Hour))))
	}
}

func (s *diskSim) status(i int) status {
	d := s.disks[i]
	return status{Name: s.names[i], Phase: waiting, ID: uint64(i + 1), Peers: s.names, Disk: evidence{
		storeEra: d.storeEra, holding: holding{Holders: d.holders}, Term: d.end.Term, Index: d.end.Index, Vote: d.vote, Lineages: d.past.lineages(),
	}}
}

func (s *diskSim) returnOnAnOldDisk(i int) {
	s.disks[i] = s.former[i][s.random.IntN(len(s.former[i]))]
	if s.random.IntN(8) == 0 {
		s.disks[i] = simDisk{}
	}
	s.tell("%s returns with %+v", s.names[i], s.status(i).Disk)
	running := run{origin: origin{storeEra: s.log.storeEra, Term: s.log.vote}}
	if s.log.Store != 0 && !s.clocksSlip && running.isOutdatedBy(s.status(i)) {
		s.fail("one old disk stops a running quorum")
	}
}

// restart may stop again before anything is written.
func (s *diskSim) restart(rule ruling) {
	s.compare(rule)
	if s.random.IntN(5) != 0 {
		s.write(0.9)
	}
}

// mustGoOn reports whether the shard has to return by itself. Only the clock could tell an abandoned era from the latest, so that takes an operator.
func (s *diskSim) mustGoOn() bool {
	lags := slices.ContainsFunc(s.disks[len(s.former):], func(d simDisk) bool { return d.end.Term != s.log.vote })
	laterEra := slices.ContainsFunc(s.disks, func(d simDisk) bool { return d.Era > s.log.Era })
	return s.log.Store != 0 && !s.clocksSlip && !lags && !laterEra
}

func (s *diskSim) compare(rule ruling) {
	v := view{}
	for i, name := range s.names {
		if !slices.Contains(rule.Gone, name) {
			v[name] = s.status(i)
		}
	}
	result, err := compare(v, s.names, rule, s.now)
	s.tell("the nodes compare logs, with %v gone, and go on from %q: %v", rule.Gone, result.source.Name, err)
	if err != nil {
		if s.mustGoOn() {
			s.fail("a minority of old disks stops the shard")
		}
		s.log = (simDisk{})
		if strings.Contains(err.Error(), "does not follow from") {
			s.seen["a fork was left to an operator"]++
		}
		return
	}
	s.log = s.disks[slices.Index(s.names, cmp.Or(result.source.Name, result.leader))]
	for _, write := range s.acked {
		if !slices.Contains(s.log.writes, write) {
			s.fail("write %d was acknowledged, and is lost", write)
		}
	}
	for _, other := range v {
		if other.Disk.Index > 0 && !result.source.Disk.hasBeenIn(other.Disk.lineage()) {
			s.seen["a fork was settled"]++
		}
	}
	from := result.begin(s.log.past, s.log.end, s.now, s.random.Uint32())
	s.log.storeEra, s.log.past, s.log.vote, s.log.holders = from.storeEra, from.Past, from.Term, holders(nil, result.members, nil)
	s.disks[slices.Index(s.names, result.leader)] = s.log
}

// write has every node join the running cluster's voters, and gives a new entry to each with some probability.
func (s *diskSim) write(probability float64) {
	if s.log.Store == 0 {
		return
	}
	write := len(s.story)
	s.log.holders, s.log.writes = s.names, append(slices.Clip(s.log.writes), write)
	s.log.end = logfile.Position{Term: s.log.vote, Index: s.log.end.Index + 1}
	var reached []string
	for i, name := range s.names {
		if s.disks[i].Era <= s.log.Era && s.random.Float64() < probability { // No node joins a leader of an earlier era.
			s.disks[i], reached = s.log, append(reached, name)
		}
	}
	s.tell("write %d of era %d and history %d reaches %v", write, s.log.Era, s.log.vote, reached)
	if len(reached) >= majority(len(s.names)) {
		s.acked = append(s.acked, write)
	}
}
