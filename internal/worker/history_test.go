//go:build !race

package worker

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAResumeFromBeforeTheHistoryIsToldToRejoin(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *world, r *simRoom) {
		c := r.clients[0]
		early := c.position
		w.run(historyWindow + snapshotInterval)
		w.until(func() bool { return r.running().journal.First() > early+1 })
		d := &desk{w: w, room: r.name, links: map[*simWorker]*simConn{}}
		if s := d.attach(&clusterpb.Attach{Participant: c.id, Secret: c.secret, Position: early}); s.attached != nil || s.closed.GetCode() != signalpb.Error_CODE_REJOIN {
			t.Errorf("it was told %v and %v", s.attached, s.closed)
		}
	})
}

func TestASuccessorRunsBeforeItsHistoryHasCome(t *testing.T) {
	for name, fault := range map[string]func(*simWorker){"a kill": (*simWorker).kill, "a drain": (*simWorker).drain} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				storeIsBusy := true
				ada, bob, sender := d.join(d.pass("ada")), d.join(d.pass("bob")), d.join(d.pass("sender"))
				const burst = snapshotGrowth/room.MaxMessage + 10
				chat := func() {
					for range burst {
						sender.submit(messageOf(room.MaxMessage))
						d.w.run(5 * ms)
					}
					d.w.run(100 * ms)
				}
				ada.hangUp()
				bob.hangUp()
				sender.ask(`message {topic: "before Bob is out"}`)
				d.admin(fmt.Sprintf(`leave {participant: %d}`, bob.attached.Participant))
				chat()
				d.move(func(owner *simWorker) {
					fault(owner) // This may start a replacement, which may be the successor.
					for _, sw := range d.w.workers {
						sw.shards.hello.Prepares, sw.shards.hello.PullsHistory = true, true
						sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
							if m.GetHistory() != nil {
								if storeIsBusy {
									return
								}
								sw.fromStore(shard, m) // As if a request had been repeated.
							}
							sw.fromStore(shard, m)
						}
					}
				})

				back := d.resumeAll([]*deskSession{ada, bob, sender})
				d.w.run(20 * ms)
				ada, bob, sender = back[0], back[1], back[2]
				expect(t, "Ada has her route", ada.attached != nil, true)
				chat() // This brings a snapshot.
				expect(t, "the store's oldest position", d.log().First, 1)
				expect(t, "somebody is turned away", ada.closed != nil || bob.closed != nil, false)

				storeIsBusy = false
				d.w.run(8 * time.Second)
				expect(t, "Ada's messages", len(ada.heard()), 1+2*burst)
				var counter uint64
				for _, e := range ada.events {
					if e.GetMessage() != nil {
						counter++
						expect(t, "the counter of her next message", e.Counter, counter)
					}
				}
				expect(t, "Bob's messages", len(bob.heard()), 1)
				expect(t, "Bob's end", bob.closed.GetCode(), signalpb.Error_CODE_GONE)
			})
		})
	}
}

func TestARoomThatHasEmptiedIsSoonAsQuickToLoadAsASmallOne(t *testing.T) {
	atDesk(t, func(d *desk) {
		var all []*deskSession
		for i := range 200 {
			pass := d.pass(fmt.Sprint(i))
			pass.Participant.Attributes = map[string]string{"profile": strings.Repeat("x", 4000)}
			all = append(all, d.join(pass))
		}
		toLoad := func() int {
			log := d.log()
			log.Records = log.Records[log.SnapshotPosition+1-log.First:]
			return len(mustMarshal(log))
		}
		// The room empties just after its regular snapshot.
		d.w.until(func() bool {
			return d.w.store.table.Room(d.room).SnapshotPosition() == d.w.store.table.Room(d.room).End
		})
		full := toLoad()
		for _, s := range all[10:] {
			s.submit(changeOf(`leave {}`))
		}
		if d.w.run(minSnapshotInterval + 2*tickInterval); toLoad() > full/10 {
			t.Errorf("a successor would load %d KiB, of %d when the room was full", toLoad()>>10, full>>10)
		}
	})
}

func TestSomebodyWhoIsPutOutBeforeTheHistoryHasComeStillGetsTheirFeed(t *testing.T) {
	for _, change := range []string{`leave {}`, `end {}`} {
		t.Run(change, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				storeIsBusy := true
				for _, sw := range d.w.workers {
					sw.shards.hello.PullsHistory = true
					sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
						if m.GetHistory() == nil || !storeIsBusy {
							sw.fromStore(shard, m)
						}
					}
				}
				host := d.pass("ada")
				host.Grants.Moderate = true
				ada, sender := d.join(host), d.join(d.pass("sender"))
				ada.hangUp()
				for range 30 {
					sender.submit(messageOf(room.MaxMessage))
				}
				d.w.run(minSnapshotInterval + 2*tickInterval)
				d.move((*simWorker).kill)

				ada = ada.resume()
				ada.submit(changeOf(change))
				d.w.run(2 * tickInterval)
				expect(t, "her feed has begun", len(ada.events) > 0, false)
				storeIsBusy = false
				d.w.run(3 * tickInterval)
				expect(t, "messages", len(ada.heard()), 30)
				expect(t, "her request is answered", slices.ContainsFunc(ada.events, func(e *signalpb.Event) bool { return e.Counter == ada.counter && e.Actor == ada.attached.Participant }), true)
				expect(t, "her end", ada.closed.GetCode(), signalpb.Error_CODE_GONE)
				d.w.run(resumeWindow)
				expect(t, "the log is kept", d.claim() != nil, change != `end {}`)
			})
		})
	}
}

func TestAReaderWaitsOnlyForTheHistoryThatSheLacks(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, sender := d.join(d.pass("ada")), d.join(d.pass("sender"))
		chat := func(messages int) {
			for range messages {
				sender.submit(messageOf(room.MaxMessage))
				d.w.run(5 * ms)
			}
			d.w.run(minSnapshotInterval + 2*tickInterval)
		}
		chat(100)
		ada.hangUp()
		chat(30)
		for _, sw := range d.w.workers {
			sw.shards.hello.PullsHistory = true
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				switch page := m.GetHistory(); {
				case page == nil:
					sw.fromStore(shard, m)
				case !page.Oldest: // The store is slow, and the last page never comes.
					d.w.after(2*time.Second, nil, func() { sw.fromStore(shard, m) })
				}
			}
		}
		d.move((*simWorker).kill)
		ada = ada.resume()
		d.w.run(6 * time.Second)
		expect(t, "her messages", len(ada.heard()), 30)
	})
}
