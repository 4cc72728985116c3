//go:build linux

package faults

import (
	"context"
	"fmt"
	"log"
	"net/http"
	"syscall"
	"time"

	"github.com/lanternwork/lantern/audit/broadcast"
	"github.com/lanternwork/lantern/audit/cluster"
	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// onAir is a play in which an encoder's sound goes to a player, in a room of their own.
type onAir struct {
	*Injector
	*broadcast.Broadcast
	room string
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
		a := onAir{d, b, room}
		a.listen("its start", false, func() {})
		script(a)
	}
}

// listen records what the player hears through some step, and until a silence that it began would be over any limit.
func (a onAir) listen(through string, planned bool, step func()) {
	a.TakeHeard()
	listening := record.Listening{Span: record.Span{From: a.Recorder.Now()}, Through: through, Planned: planned}
	log.Printf("%7.3f  %s: %s", listening.From.Seconds(), a.play, through)
	step()
	a.sleep(rest)
	listening.To, listening.Heard = a.Recorder.Now(), a.TakeHeard()
	a.Recorder.Update(func(r *record.Record) { r.Listenings = append(r.Listenings, listening) })
}

// strikeOwner returns once the worker is back.
func (a onAir) strikeOwner(action record.Action) {
	var room adminpb.Room
	a.admin(http.MethodGet, "/v1/rooms/"+a.room, &room)
	owner := a.Cluster.Named(room.Worker)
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

// restartRelays sends each relay in turn a signal, and starts it again.
func restartRelays(signal syscall.Signal) func(onAir) {
	return func(a onAir) {
		for _, n := range a.Cluster.Relays {
			a.listen(fmt.Sprintf("a restart of %s, which was %v", n.Name, signal), signal == syscall.SIGTERM, func() {
				from := a.Recorder.Now()
				n.Signal(signal)
				if err := n.Stopped(patience); err != nil && signal == syscall.SIGTERM {
					a.Recorder.Incident(from, false, "%s after SIGTERM: %v", n.Name, err)
				}
				n.Kill()
				a.check(n.Start())
			})
		}
	}
}

// rotateKeys follows the runbook for certificates and sealing keys. A successor must then open what the old key sealed.
func rotateKeys(a onAir) {
	a.listen("a rotation of keys", true, func() {
		for _, step := range []cluster.Rotation{cluster.AddKeys, cluster.UseKeys, cluster.RetireKeys} {
			if from, err := a.Recorder.Now(), a.Cluster.Rotate(step); err != nil {
				a.Recorder.Incident(from, false, "%v", err)
			}
			a.sleep(1500 * time.Millisecond) // Servers follow their files within a second.
		}
		a.sleep(rest) // Links under a retired certificate close within about 5 s.
	})
	a.listen("its worker's failure after a rotation", false, func() { a.strikeOwner(record.Kill) })
}
