package relay

import (
	"container/list"
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A connection has proofTimeout to show credentials. Beyond maxUnproven such connections
	// the oldest is closed, so that idle ones cannot keep clients out.
	proofTimeout = 10 * time.Second
	maxUnproven  = 4096
	acceptPause  = 100 * time.Millisecond
)

// door is a listener that bounds what strangers can hold, and closes every connection when its context ends.
type door struct {
	net.Listener
	ctx context.Context

	// proven has a *visitor for each address that has shown credentials.
	proven sync.Map

	mu sync.Mutex
	// unproven has *visitor, oldest first.
	unproven  list.List
	byAddress map[string]*list.Element
}

// visitor is a connection that came through a door.
type visitor struct {
	net.Conn
	release func()
	// proofs counts the times that it has shown credentials, and grants its TURN permissions and channels.
	proofs, grants atomic.Int32
	// login belongs to the goroutine that reads the connection.
	login login
}

func newDoor(ctx context.Context, listener net.Listener) *door {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	return &door{Listener: listener, ctx: ctx, byAddress: map[string]*list.Element{}}
}

// Accept fails only once the context has ended. A lack of descriptors passes.
func (d *door) Accept() (net.Conn, error) {
	for {
		conn, err := d.Listener.Accept()
		if err == nil {
			return d.enter(conn), nil
		}
		if d.ctx.Err() != nil {
			return nil, err
		}
		slog.Warn("cannot accept a connection", "error", err)
		time.Sleep(acceptPause)
	}
}

func (d *door) enter(conn net.Conn) net.Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.unproven.Len() >= maxUnproven {
		d.expel(d.unproven.Front())
	}
	v := &visitor{Conn: conn}
	place := d.unproven.PushBack(v)
	if twin := d.byAddress[conn.RemoteAddr().String()]; twin != nil {
		d.expel(twin) // It came from the same port to another of this machine's addresses.
	}
	d.byAddress[conn.RemoteAddr().String()] = place
	connections.Inc()
	unwatch := context.AfterFunc(d.ctx, func() { _ = conn.Close() })
	v.release = sync.OnceFunc(func() {
		unwatch()
		d.proven.CompareAndDelete(conn.RemoteAddr().String(), v)
		connections.Dec()
	})
	time.AfterFunc(proofTimeout, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.expel(place)
	})
	return v
}

// expel closes a connection, unless it has been proven.
func (d *door) expel(place *list.Element) {
	v := place.Value.(*visitor)
	if address := v.RemoteAddr().String(); d.byAddress[address] == place {
		delete(d.byAddress, address)
		d.unproven.Remove(place)
		_ = v.Close()
	}
}

// prove lets the connection from an address stay.
func (d *door) prove(address net.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if place := d.byAddress[address.String()]; place != nil {
		delete(d.byAddress, address.String())
		d.proven.Store(address.String(), d.unproven.Remove(place))
	}
	if v := d.find(address); v != nil {
		v.proofs.Add(1)
	}
}

// find returns the proven connection from an address, or nil.
func (d *door) find(address net.Addr) *visitor {
	found, _ := d.proven.Load(address.String())
	v, _ := found.(*visitor)
	return v
}

// dismiss closes the proven connection from an address, once it has had time for a last answer, unless it has been proven again by then.
func (d *door) dismiss(address net.Addr) {
	v := d.find(address)
	if v == nil {
		return
	}
	proofs := v.proofs.Load()
	time.AfterFunc(time.Second, func() {
		if v.proofs.Load() == proofs {
			_ = v.Close()
		}
	})
}

func (v *visitor) Close() error {
	v.release()
	return v.Conn.Close()
}
