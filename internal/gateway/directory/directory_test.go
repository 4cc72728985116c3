package directory_test

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/internal/gateway/directory"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

var names = []string{"a", "b", "c", "d", "e"}

// model is a store as store.proto describes it, and the link to one gateway.
type model struct {
	era     uint32
	epoch   uint64
	rooms   map[string]directory.Owner
	workers map[uint64]bool
	// changes[i] made revision i+2, and those before kept are forgotten.
	changes []*clusterpb.Ownership
	kept    int

	syncs      []*clusterpb.DirectoryCursor
	subscribed bool
	pages      []*clusterpb.Directory
	link       []*clusterpb.Directory

	gateway *directory.Shard
	listed  map[uint64]bool
	newest  map[string]uint64
}

func (m *model) revision() uint64 { return uint64(len(m.changes)) + 1 }

func (m *model) announce(after uint64, news *clusterpb.Directory) {
	news.After, news.Revision, news.Era = after, m.revision(), m.era
	if m.subscribed {
		m.link = append(m.link, news)
	}
}

func (m *model) changeRoom(t *rapid.T) {
	m.epoch++
	entry := &clusterpb.Ownership{Room: rapid.SampledFrom(names).Draw(t, "room"), Epoch: m.epoch, Worker: rapid.Uint64Range(0, 2).Draw(t, "owner")}
	m.rooms[entry.Room] = (directory.Owner{Epoch: entry.Epoch, Worker: entry.Worker})
	if entry.Worker == 0 {
		delete(m.rooms, entry.Room)
	}
	before := m.revision()
	m.changes = append(m.changes, entry)
	m.announce(before, &clusterpb.Directory{Rooms: []*clusterpb.Ownership{entry}})
}

func (m *model) changeWorker(t *rapid.T) {
	if id := rapid.Uint64Range(1, 4).Draw(t, "worker"); m.workers[id] {
		delete(m.workers, id)
		m.announce(m.revision(), &clusterpb.Directory{WorkersGone: []uint64{id}})
	} else {
		m.workers[id] = true
		m.announce(m.revision(), &clusterpb.Directory{Workers: []*logpb.Worker{{Id: id}}})
	}
}

func (m *model) sync() { m.syncs = append(m.syncs, m.gateway.Sync().GetSync().GetDirectory()) }

// changeLeader loses what is on its way to the gateway. A node that leads again may still get an earlier Sync.
func (m *model) changeLeader(t *rapid.T) {
	m.subscribed, m.pages, m.link = false, nil, nil
	if rapid.Bool().Draw(t, "lost") {
		m.syncs = nil
	}
	m.sync()
}

func (m *model) answer(*rapid.T) {
	if len(m.syncs) == 0 {
		return
	}
	cursor := m.syncs[0]
	m.syncs, m.subscribed, m.pages = m.syncs[1:], true, nil
	answer := &clusterpb.Directory{Era: m.era, Revision: m.revision(), Answer: true}
	for _, id := range slices.Sorted(maps.Keys(m.workers)) {
		if !slices.Contains(cursor.GetWorkers(), id) {
			answer.Workers = append(answer.Workers, &logpb.Worker{Id: id})
		}
	}
	var all []*clusterpb.Ownership
	for _, name := range slices.Sorted(maps.Keys(m.rooms)) {
		all = append(all, &clusterpb.Ownership{Room: name, Epoch: m.rooms[name].Epoch, Worker: m.rooms[name].Worker})
	}
	answer.WorkersGone = slices.DeleteFunc(slices.Clone(cursor.GetWorkers()), func(id uint64) bool { return m.workers[id] })
	switch {
	case cursor.GetEra() == m.era && cursor.GetRevision() > uint64(m.kept):
		answer.After, answer.Rooms = cursor.GetRevision(), m.changes[cursor.GetRevision()-1:]
	default:
		answer.CopyFollows = true
		for page := range slices.Chunk(all, 2) {
			m.pages = append(m.pages, &clusterpb.Directory{Era: m.era, Revision: m.revision(), Page: true, Rooms: page})
		}
		m.pages = append(m.pages, &clusterpb.Directory{Era: m.era, Revision: m.revision(), Page: true, LastPage: true})
	}
	m.link = append(m.link, answer)
}

func (m *model) page(*rapid.T) {
	if len(m.pages) > 0 {
		m.link, m.pages = append(m.link, m.pages[0]), m.pages[1:]
	}
}

func (m *model) deliver(t *rapid.T) {
	if len(m.link) == 0 {
		return
	}
	u := m.gateway.Apply(m.link[0])
	m.link = m.link[1:]
	if u.Gap {
		m.sync()
	}
	for _, id := range u.Unlisted {
		delete(m.listed, id)
	}
	for _, worker := range u.Listed {
		m.listed[worker.GetId()] = true
	}
	for _, entry := range u.Rooms {
		if entry.GetEpoch() < m.newest[entry.GetRoom()] {
			t.Fatalf("%v came after epoch %d", entry, m.newest[entry.GetRoom()])
		}
		m.newest[entry.GetRoom()] = entry.GetEpoch()
	}
}

func (m *model) settle(t *rapid.T) {
	for len(m.syncs)+len(m.pages)+len(m.link) > 0 {
		m.answer(t)
		m.page(t)
		m.deliver(t)
	}
	for _, name := range names {
		if got := m.gateway.Owner(name); got != m.rooms[name] {
			t.Fatalf("%s is %v at the gateway, and %v in the store", name, got, m.rooms[name])
		}
	}
	if !maps.Equal(m.listed, m.workers) || !m.gateway.Complete() || m.gateway.Era() != m.era {
		t.Fatalf("the gateway has era %d and workers %v, and the store %d and %v", m.gateway.Era(), m.listed, m.era, m.workers)
	}
}

func TestADirectoryNeverGoesBackAndEndsAsTheStoreHasIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{
			era: 1, rooms: map[string]directory.Owner{}, workers: map[uint64]bool{},
			gateway: directory.New(), listed: map[uint64]bool{}, newest: map[string]uint64{},
		}
		m.sync()
		t.Repeat(map[string]func(*rapid.T){
			"room": m.changeRoom, "worker": m.changeWorker, "leader": m.changeLeader,
			"answer": m.answer, "page": m.page, "deliver": m.deliver, "settle": m.settle,
			"forget": func(*rapid.T) { m.kept = len(m.changes) },
			"era": func(t *rapid.T) {
				m.era, m.changes, m.kept = m.era+1, nil, 0
				clear(m.rooms)
				m.changeLeader(t)
			},
		})
		m.settle(t)
	})
}

func TestAGapIsNoticedAndChangesNothing(t *testing.T) {
	d := directory.New()
	d.Sync()
	d.Apply(&clusterpb.Directory{Era: 1, Revision: 5, Answer: true, CopyFollows: true})
	d.Apply(&clusterpb.Directory{Era: 1, Revision: 5, Page: true, LastPage: true})
	u := d.Apply(&clusterpb.Directory{Era: 1, After: 6, Revision: 7, Rooms: []*clusterpb.Ownership{{Room: "a", Epoch: 2, Worker: 1}}})
	if cursor := d.Sync().GetSync().GetDirectory(); !u.Gap || d.Owner("a").Epoch != 0 || cursor.GetRevision() != 5 {
		t.Errorf("got %+v, and then the cursor %v", u, cursor)
	}
}
