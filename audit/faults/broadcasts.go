//go:build linux

package faults

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"time"

	"github.com/lanternwork/lantern/audit/broadcast"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// onAir is a play in which somebody's sound goes to a listener, in a room of their own.
type onAir struct {
	*Injector
	listener interface{ TakeHeard() []record.Heard }
	room     string
	// Broadcast is nil for a call.
	*broadcast.Broadcast
}

func withBroadcast(script func(onAir)) func(*Injector) {
	return func(d *Injector) {
		ctx, hangUp := context.WithCancel(d.ctx)
		defer hangUp()
		from := d.Recorder.Now()
		room := fmt.Sprint("broadcast-", from.Milliseconds())
		// The room ends first, so that nothing is sent to a port which may soon be somebody else's.
		defer d.sleep(time.Second)
		defer d.Crowd.Admin(ctx, http.MethodDelete, "/v1/rooms/"+room, "", nil)
		b, err := d.Crowd.Broadcast(ctx, room)
		if err != nil {
			d.Recorder.Incident(from, true, "%s did not start: %v", room, err)
			return
		}
		a := onAir{d, b, room, b}
		a.listen("its start", false, func() {})
		script(a)
	}
}

// listen records what the player hears through some step, and until a silence that it began would be over any limit.
func (a onAir) listen(through string, planned bool, step func()) {
	a.listener.TakeHeard()
	listening := record.Listening{Span: record.Span{From: a.Recorder.Now()}, Through: through, Planned: planned}
	log.Printf("%7.3f  %s: %s", listening.From.Seconds(), a.play, through)
	step()
	a.sleep(rest)
	listening.To, listening.Heard = a.Recorder.Now(), a.listener.TakeHeard()
	a.Recorder.Update(func(r *record.Record) { r.Listenings = append(r.Listenings, listening) })
}

// strikeOwner returns once the worker is back.
func (a onAir) strikeOwner(action record.Action) {
	var room adminpb.Room
	a.admin(http.MethodGet, "/v1/rooms/"+a.room, &room)
	owner := a.Cluster.Process(room.Worker)
	if owner == nil {
		a.Recorder.Incident(a.Recorder.Now(), false, "%s has no worker", a.room)
		return
	}
	a.hit(action, owner, "")
	a.wait(1000, 1500)
	a.mend(func(*injection) bool { return true })
	a.settle()
}

func pausedStream(a onAir) {
	a.Paused.Store(true)
	a.wait(4000, 5000)
	a.strikeOwner(pick(a.Injector, record.Kill, record.Pause))
	a.listen("the end of a pause in which its worker failed", false, func() { a.Paused.Store(false) })
}

func relayedHandoffs(a onAir) {
	a.listen("a drain", true, func() { a.strikeOwner(record.Drain) })
	a.listen("its worker's failure", false, func() { a.strikeOwner(pick(a.Injector, record.Kill, record.Pause)) })
}

// restartRelays kills or stops each relay in turn, and starts it again.
func restartRelays(action record.Action) func(onAir) {
	return func(a onAir) {
		for _, n := range a.Cluster.Processes(cluster.Relay) {
			a.listen(fmt.Sprintf("a restart of %s after a %s", n.Name, action), action == record.Drain, func() {
				from := a.Recorder.Now()
				a.check(signals[action](n))
				a.awaitExit(n, from)
				a.check(n.Kill())
				a.check(n.Restart(a.ctx))
			})
		}
	}
}

// rotateKeys follows the runbook for certificates and sealing keys. A successor must then open what the old key sealed.
func rotateKeys(a onAir) {
	a.listen("a rotation of keys", true, func() {
		const only = "--only=certificates,sealing" // The app keeps its key for tokens.
		folder := a.Cluster.Credentials("")
		for _, step := range [][]string{{"add", folder, only}, {"use", folder}, {"retire", folder, only, "--store", a.Cluster.StoreFlag(0)}} {
			from := a.Recorder.Now()
			if err := a.Cluster.Run(a.ctx, append([]string{"credentials", "rotate"}, step...)...); err != nil {
				a.Recorder.Incident(from, false, "%v", err)
			}
			a.sleep(1500 * time.Millisecond) // Servers follow their files within a second.
		}
		a.sleep(rest) // Links under a retired certificate close within about 5 s.
	})
	a.listen("its worker's failure after a rotation", false, func() { a.strikeOwner(record.Kill) })
}
