package relay

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/relay/siblings"
)

// watchSiblings keeps this machine's frozen relays out of the shared ports, and
// brings this relay back into them if it has been taken for frozen itself.
func (r *relay) watchSiblings() (stop func()) {
	var sockets []siblings.Socket
	for _, listener := range r.listeners {
		sockets = append(sockets, listener)
	}
	for _, l := range r.loops {
		sockets = append(sockets, l.clients.Load())
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		for siblings.Watch(ctx, r.Media, sockets) {
			slog.Warn("this relay stood still, and others took its clients")
			for back := false; !back && ctx.Err() == nil; {
				time.Sleep(settleTime)
				back = r.returnToPorts()
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

func (r *relay) returnToPorts() (done bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var err error
	for _, listener := range r.listeners {
		err = errors.Join(err, siblings.ListenAgain(listener))
	}
	for _, l := range r.loops {
		err = errors.Join(err, l.clients.Load().Rejoin())
	}
	if err != nil {
		slog.Error("cannot return to the shared port", "error", err)
	}
	return err == nil
}
