//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAResumeFromBeforeTheHistoryIsToldToRejoin(t *testing.T) {
	schedule(t, index.DefaultSettings(), func(w *World, r *Room) {
		c := r.Clients[0]
		early := c.position
		w.Run(owner.RetentionWindow + owner.SnapshotInterval)
		w.Until(func() bool { return r.running().Status().Log.First() > early+1 })
		d := &desk{w: w, room: r.name, links: map[*Worker]*simConn{}}
		if s := d.attach(&clusterpb.Attach{Participant: c.id, Secret: c.secret, Position: early}); s.attached != nil || s.closed.GetCode() != signalpb.Error_CODE_REJOIN {
			t.Errorf("it was told %v and %v", s.attached, s.closed)
		}
	})
}

func TestASuccessorRunsBeforeItsHistoryHasCome(t *testing.T) {
	for name, fault := range map[string]func(*Worker){"a kill": (*Worker).Kill, "a drain": (*Worker).Drain} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				storeIsBusy := true
				ada, bob, sender := d.join(d.admission("ada")), d.join(d.admission("bob")), d.join(d.admission("sender"))
				const burst = owner.SnapshotGrowth/room.MaxMessage + 10
				chat := func() {
					for range burst {
						sender.submit(messageOf(room.MaxMessage))
						d.w.Run(5 * ms)
					}
					d.w.Run(100 * ms)
				}
				ada.hangUp()
				bob.hangUp()
				sender.ask(`message {topic: "before Bob is out"}`)
				d.admin(fmt.Sprintf(`leave {participant: %d}`, bob.attached.Participant))
				chat()
				d.move(func(owner *Worker) {
					fault(owner) // This may start a replacement, which may be the successor.
					for _, sw := range d.w.Workers {
						sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
							if m.GetHistory() != nil {
								if storeIsBusy {
									return
								}
								sw.FromStore(shard, m) // As if a request had been repeated.
							}
							sw.FromStore(shard, m)
						}
					}
				})

				back := d.resumeAll([]*deskSession{ada, bob, sender})
				d.w.Run(20 * ms)
				ada, bob, sender = back[0], back[1], back[2]
				expect(t, "Ada has her route", ada.attached != nil, true)
				chat() // This brings a snapshot.
				expect(t, "the store's oldest position", d.log().First, 1)
				expect(t, "somebody is turned away", ada.closed != nil || bob.closed != nil, false)

				storeIsBusy = false
				d.w.Run(8 * time.Second)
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
			admission := d.admission(fmt.Sprint(i))
			admission.Participant.Attributes = map[string]string{"profile": strings.Repeat("x", 4000)}
			all = append(all, d.join(admission))
		}
		toLoad := func() int {
			log := d.log()
			log.Records = log.Records[log.SnapshotPosition+1-log.First:]
			return len(mustMarshal(log))
		}
		// The room empties just after its regular snapshot.
		d.w.Until(func() bool {
			return d.w.Store.table.Room(d.room).SnapshotPosition() == d.w.Store.table.Room(d.room).End
		})
		full := toLoad()
		for _, s := range all[10:] {
			s.submit(changeOf(`leave {}`))
		}
		d.w.Run(owner.MinSnapshotInterval + 2*owner.TickInterval)
		if toLoad() > full/10 {
			t.Errorf("a successor would load %d KiB, of %d when the room was full", toLoad()>>10, full>>10)
		}
	})
}

func TestSomebodyWhoIsPutOutBeforeTheHistoryHasComeStillGetsTheirFeed(t *testing.T) {
	for _, change := range []string{`leave {}`, `end {}`} {
		t.Run(change, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				storeIsBusy := true
				for _, sw := range d.w.Workers {
					sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
						if m.GetHistory() == nil || !storeIsBusy {
							sw.FromStore(shard, m)
						}
					}
				}
				host := d.admission("ada")
				host.Grants.Moderate = true
				ada, sender := d.join(host), d.join(d.admission("sender"))
				ada.hangUp()
				for range 30 {
					sender.submit(messageOf(room.MaxMessage))
				}
				d.w.Run(owner.MinSnapshotInterval + 2*owner.TickInterval)
				d.move((*Worker).Kill)

				ada = ada.resume()
				ada.submit(changeOf(change))
				d.w.Run(2 * owner.TickInterval)
				expect(t, "her feed has begun", len(ada.events) > 0, false)
				storeIsBusy = false
				d.w.Run(3 * owner.TickInterval)
				expect(t, "messages", len(ada.heard()), 30)
				expect(t, "her request is answered", slices.ContainsFunc(ada.events, func(e *signalpb.Event) bool { return e.Counter == ada.counter && e.Actor == ada.attached.Participant }), true)
				expect(t, "her end", ada.closed.GetCode(), signalpb.Error_CODE_GONE)
				d.w.Run(owner.ResumeWindow)
				expect(t, "the log is kept", d.claim() != nil, change != `end {}`)
			})
		})
	}
}

func TestAReaderWaitsOnlyForTheHistoryThatSheLacks(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada, sender := d.join(d.admission("ada")), d.join(d.admission("sender"))
		chat := func(messages int) {
			for range messages {
				sender.submit(messageOf(room.MaxMessage))
				d.w.Run(5 * ms)
			}
			d.w.Run(owner.MinSnapshotInterval + 2*owner.TickInterval)
		}
		chat(100)
		ada.hangUp()
		chat(30)
		for _, sw := range d.w.Workers {
			sw.shards.onMessage = func(shard int, m *clusterpb.FromStore) {
				switch page := m.GetHistory(); {
				case page == nil:
					sw.FromStore(shard, m)
				case !page.Oldest: // The store is slow, and the last page never comes.
					d.w.after(2*time.Second, nil, func() { sw.FromStore(shard, m) })
				}
			}
		}
		d.move((*Worker).Kill)
		ada = ada.resume()
		d.w.Run(6 * time.Second)
		expect(t, "her messages", len(ada.heard()), 30)
	})
}
