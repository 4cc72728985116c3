package link

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// slowToClose fails Accept before it lets go of its port, as a socket does whose closer loses the CPU.
type slowToClose struct {
	net.Listener
	closing  chan struct{}
	released atomic.Bool
}

func (l *slowToClose) Accept() (net.Conn, error) {
	<-l.closing
	return nil, net.ErrClosed
}

func (l *slowToClose) Close() error {
	close(l.closing)
	time.Sleep(time.Second)
	l.released.Store(true)
	return nil
}

func TestThePortIsFreeWhenServeReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := &slowToClose{closing: make(chan struct{})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		Serve(ctx, listener, nil, nil)
		if !listener.released.Load() {
			t.Error("the port is still taken")
		}
		time.Sleep(time.Second)
	})
}
