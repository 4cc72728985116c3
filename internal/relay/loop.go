package relay

import (
	"bytes"
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/ice"
	"github.com/lanternwork/lantern/internal/ops"
	"github.com/lanternwork/lantern/internal/relay/flows"
	"github.com/lanternwork/lantern/internal/relay/tunnel"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// PollInterval is how long a busy loop rests, because being woken for each packet costs more than passing it on. One that found nothing waits for input.
	PollInterval = time.Millisecond
	idleWait     = 20 * time.Millisecond
	// pauseLimit is less than it takes for a room to fail over, and its client to be served by another relay.
	pauseLimit = 60 * time.Millisecond
	// stallTimeout is how long a loop may find that it slept, before it assumes that its clients were served elsewhere.
	stallTimeout = 500 * time.Millisecond
	// maxCatchUp bounds the batches that are read from a socket before the table changes.
	maxCatchUp = 32
	// A relay with a loop that is stuck for this long exits, which gives its share of a port to the others.
	stuckLimit = 5 * time.Second
)

// loop passes the datagrams that come to one socket for workers and one for clients.
type loop struct {
	relay *relay
	// workers has a port of its own, so that what a worker sends a client comes back to the loop that has the client.
	workers *udp.Socket
	// clients is nil until the relay has settled.
	clients  atomic.Pointer[udp.Socket]
	progress ops.Progress

	// holding says that it has been paused, and keeps what workers have sent in held, for the keeper's resume.
	holding bool
	held    []udp.Datagram

	// local4 and local6 are the addresses that clients last sent to, if the socket has several.
	local4, local6 netip.Addr

	now     time.Duration
	counts  counts
	scratch ice.Message
}

func (l *loop) sockets() []*udp.Socket {
	if clients := l.clients.Load(); clients != nil {
		return []*udp.Socket{l.workers, clients}
	}
	return []*udp.Socket{l.workers}
}

func (l *loop) run(ctx context.Context) {
	var passes atomic.Int64
	defer actor.Watch("a forwarding loop", &passes, stuckLimit)()
	defer l.progress.Stop()
	for ; ctx.Err() == nil; passes.Add(1) {
		switch most := l.pass(); {
		case most == udp.Batch:
			actor.Rest(0)
		case most > 0 || l.clients.Load() == nil:
			actor.Rest(PollInterval)
		default:
			udp.Await(idleWait, l.sockets()...)
		}
	}
}

// pass forwards a batch each way, and returns the size of the larger.
func (l *loop) pass() int {
	most, paused := l.forward()
	if paused {
		l.relay.keeper.resume()
	}
	return most
}

func (l *loop) forward() (most int, paused bool) {
	l.relay.mu.RLock()
	defer l.relay.mu.RUnlock()
	most = max(l.fromWorkers(), l.fromClients())
	if l.now >= l.counts.due {
		l.progress.Mark()
		l.report()
	}
	return most, l.holding
}

// advance reads the clock, and reports a stall. What waited for the loop meanwhile may be of an old epoch, announcements too.
func (l *loop) advance() (stalled bool) {
	last := l.now
	l.now = l.relay.now()
	if last == 0 || l.now-last <= stallTimeout {
		l.holding = l.holding || last != 0 && l.now-last > pauseLimit
		return false
	}
	stalls.Inc()
	l.workers.DiscardInput()
	l.relay.settled.Store(int64(l.now + settleTime)) //mutant:relay-stall
	return true
}

// catchUp passes on what workers have sent so far.
func (l *loop) catchUp() {
	for range maxCatchUp {
		if l.fromWorkers() < udp.Batch {
			return
		}
	}
}

func (l *loop) fromWorkers() int {
	datagrams := l.workers.Receive()
	switch stalled := l.advance(); {
	case stalled:
	case l.holding:
		for _, d := range datagrams {
			d.Data = bytes.Clone(d.Data)
			l.held = append(l.held, d)
		}
	default:
		l.toClients(datagrams)
	}
	return len(datagrams)
}

// release passes on what was held. The time that this takes is no pause.
func (l *loop) release() {
	l.toClients(l.held)
	l.advance()
	l.holding, l.held = false, nil
}

func (l *loop) toClients(datagrams []udp.Datagram) {
	r, clients := l.relay, l.clients.Load()
	settled := clients != nil && l.now >= time.Duration(r.settled.Load())
	for i := range datagrams {
		d := &datagrams[i]
		header, packet, ok := tunnel.Parse(d.Data)
		if !ok {
			r.keeper.hear(d)
			continue
		}
		if len(packet) == 0 {
			if settled && r.table.Ping(header, d.From, l.localFor(header.Client), l.now) {
				l.workers.Queue(d.Path(), d.Data)
			}
			continue
		}
		switch to, stream, ok := r.table.Down(header, d.From); {
		case !ok || !settled:
			l.counts.notOwner++
			continue
		case stream != nil:
			stream.Send(packet)
		default:
			clients.Queue(to, packet)
		}
		l.counts.down.add(packet)
	}
	if clients != nil {
		clients.Flush()
	}
	l.workers.Flush()
}

// localFor returns the local address that a client of another relay has most likely been sending to.
func (l *loop) localFor(client tunnel.Client) netip.Addr {
	if client.Address.Addr().Is4() {
		return l.local4
	}
	return l.local6
}

func (l *loop) noteLocal(d *udp.Datagram) {
	if d.From.Addr().Is4() {
		l.local4 = d.To
	} else {
		l.local6 = d.To
	}
}

func (l *loop) fromClients() int {
	r, clients := l.relay, l.clients.Load()
	if clients == nil {
		return 0
	}
	datagrams := clients.Receive()
	for i := range datagrams {
		d := &datagrams[i]
		from := tunnel.Client{Address: d.From}
		if search, ok := tunnel.ParseSearch(d.Data); ok {
			l.answerSearch(search, d.To)
		} else if check, authentic := r.table.Verify(d.Data, &l.scratch); authentic && !r.table.Admitted(from, check) && !l.admit(from, check) {
			l.counts.noFlow++
		} else if id, owner, ok := r.table.Up(from, d.To, l.now); ok {
			l.workers.Queue(owner, append(tunnel.Header{Flow: id, Client: from}.Append(l.workers.Buffer()), fitted(d.Data)...))
			l.counts.up.add(d.Data)
			l.noteLocal(d)
		} else {
			l.counts.noFlow++
		}
	}
	l.workers.Flush()
	return len(datagrams)
}

func (l *loop) answerSearch(search tunnel.Search, local netip.Addr) {
	r := l.relay
	if l.now < time.Duration(r.settled.Load()) {
		return
	}
	if answer, owner, ok := r.table.Found(search, local, l.now); ok {
		l.workers.Queue(owner, answer.Append(l.workers.Buffer()))
	}
}

// fitted returns a client's packet, or its stub if it is too large, so that the owner can say what is wrong.
func fitted(packet []byte) []byte {
	if len(packet) <= maxPacket {
		return packet
	}
	dropsRefused.Inc()
	return packet[:tunnel.StubSize]
}

// admit interrupts a pass for the check of a new address, so that what the client has sent behind it is not lost.
func (l *loop) admit(from tunnel.Client, check flows.Check) bool {
	l.workers.Flush()
	l.relay.mu.RUnlock()
	defer l.relay.mu.RLock()
	return from.Address.Port() != 0 && l.relay.keeper.admit(from, nil, check)
}

// sendUp passes on one packet of a stream's. Any goroutine may call it.
func (l *loop) sendUp(from tunnel.Client, packet []byte) {
	r := l.relay
	r.mu.RLock()
	defer r.mu.RUnlock()
	now := r.now()
	id, owner, ok := r.table.Up(from, netip.Addr{}, now)
	if !ok {
		dropsNoFlow.Inc()
		return
	}
	var buffer [udp.MaxDatagram]byte
	if l.workers.SendNow(owner, append(tunnel.Header{Flow: id, Client: from}.Append(buffer[:0]), fitted(packet)...)) != nil {
		dropsRefused.Inc()
		return
	}
	upstream.count(tally{1, len(packet)})
	r.active.Store(int64(now))
}
