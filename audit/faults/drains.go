//go:build linux

package faults

import (
	"bytes"
	"io"
	"log"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/lanternwork/lantern/audit/crowd"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
)

// heavyDrain drains a room whose recent packets are too many for one preview, and
// calls meanwhile within milliseconds of the claim, when they are on their way.
func heavyDrain(room int, meanwhile func(d *Injector, giver, taker *cluster.Process)) func(*Injector) {
	return func(d *Injector) {
		d.Crowd.Surge.Store(true)
		d.Crowd.Swell.Store(true)
		defer d.Crowd.Surge.Store(false)
		defer d.Crowd.Swell.Store(false)
		d.wait(700, 1000)
		if giver, taker := d.drainUntilClaim(room, d.stores()[0]); taker != nil {
			time.Sleep(time.Duration(d.Random.IntN(6000)) * time.Microsecond)
			meanwhile(d, giver, taker)
		}
		d.wait(1200, 2000)
	}
}

func giverFails(d *Injector, giver, _ *cluster.Process) {
	if d.fail(giver).Action == record.Kill {
		d.struck[0].Detail = interrupted
	}
}

func takerFails(d *Injector, _, taker *cluster.Process) { d.fail(taker) }

// eitherStalls pauses one side for less than any timeout, so that the next preview is large too.
func eitherStalls(d *Injector, giver, taker *cluster.Process) {
	stall := d.hit(record.Pause, pick(d, giver, taker), "")
	d.wait(100, 250)
	d.mend(func(b *injection) bool { return b == stall })
}

// outageInDrain takes the quorum just after a drain's claim.
func outageInDrain(d *Injector) {
	stores := d.stores()
	d.drainUntilClaim(1, stores[0])
	d.pauseQuorum(stores)
}

// outageHidesDrain does so when no successor can have heard of the claim.
func outageHidesDrain(d *Injector) {
	stores, giver := d.stores(), d.owner(1)
	d.cutStoreFrom(stores, slices.DeleteFunc(d.Cluster.Processes(cluster.Worker), func(n *cluster.Process) bool { return n == giver }))
	d.drainUntilClaim(1, stores[0])
	d.pauseQuorum(stores)
}

// pauseQuorum also kills a gateway, whose clients must then find their owner with no store.
func (d *Injector) pauseQuorum(stores []*cluster.Process) {
	for _, n := range stores[:2] {
		d.hit(record.Pause, n, "")
	}
	d.wait(1000, 2500)
	d.hit(record.Kill, d.gateway(), "")
	d.wait(2500, 3000)
}

// claimTimeout allows for a room that must first settle, then wait a second for its new standby, and then wait its turn.
const claimTimeout = 4 * time.Second

// drainUntilClaim drains a room's owner, and returns once the store's leader logs the room's
// move. No client hears of that before the cut. The taker is nil if the room does not move.
func (d *Injector) drainUntilClaim(room int, leader *cluster.Process) (giver, taker *cluster.Process) {
	giver = d.owner(room)
	file, err := os.Open(leader.Log())
	if err != nil {
		d.check(err)
		return giver, nil
	}
	defer file.Close()
	from, err := file.Seek(0, io.SeekEnd)
	d.check(err)
	moved := regexp.MustCompile(`room=` + crowd.RoomName(room) + ` why=drain from=\S+ to=(\S+) `)
	d.hit(record.Drain, giver, "")
	text := make([]byte, 64<<10)
	for deadline := time.Now().Add(claimTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
		n, _ := file.ReadAt(text, from) // It always ends short.
		if match := moved.FindSubmatch(text[:n]); match != nil {
			return giver, d.Cluster.Process(string(match[1]))
		}
		from += int64(bytes.LastIndexByte(text[:n], '\n') + 1)
	}
	log.Printf("%s: %s did not move in time to be struck", d.play, crowd.RoomName(room))
	return giver, nil
}

// distantHandoffs drains the distant room's owner, and fails the next.
func distantHandoffs(d *Injector) {
	d.hit(record.Drain, d.owner(d.Rooms), "")
	d.mend(func(*injection) bool { return true })
	d.sleep(rest)
	d.fail(d.owner(d.Rooms))
	d.wait(1000, 2000)
}
