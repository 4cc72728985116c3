package plane

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/prefetch"
	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// A turn's commands get minCommandTime, or half as long as the partition has waited for it.
	minCommandTime = 2 * time.Millisecond
	// A partition that a crash has just brought weighs this many times less. Its people have 2 s, and everybody else 200 ms.
	recoveringDiscount = 8
)

// serve gives each partition of a batch its turn: commands, input, timed work, and a share of its video.
func (l *Loop) serve(batch []ticket) {
	for _, t := range batch {
		prefetch.Value(t.partition)
	}
	each(l, batch, l.begin)
	for arrivals := range slices.Chunk(l.arrivals, udp.Batch) {
		prefetchArrivals(arrivals)
		each(l, arrivals, l.receive)
	}
	clear(l.arrivals)
	l.arrivals, l.videoGivesWay = l.arrivals[:0], false

	l.advance()
	began, sent := l.now, l.traffic.SentPackets
	each(l, batch, l.forward)
	// What a partition has sent leaves before another loop can take it, and so stays in order.
	l.flush() //mutant:flush-before-release
	l.plane.meter.chargeVideo(l.now-began, l.traffic.SentPackets-sent)
	for _, t := range batch {
		l.release(t)
	}
}

// begin takes a partition's inbox. Commands come first, so that a peer exists before its first check.
func (l *Loop) begin(t ticket) {
	part := t.partition
	part.loop, l.current = l, part
	part.media.Use(&l.scratch)
	part.catchUp()
	part.input, part.commands = part.inbox.take(part.commands)
	if part.input != nil {
		for i := range part.input.arrivals {
			l.arrivals = append(l.arrivals, &part.input.arrivals[i])
		}
	}
	if len(part.commands) == 0 {
		return
	}
	done := 0
	for until := l.plane.now() + max(minCommandTime, l.waited(t.since)/2); done < len(part.commands) && !part.closed && l.plane.now() < until; done++ {
		part.commands[done].apply(part)
	}
	part.commands = slices.Delete(part.commands, 0, done)
}

// prefetchArrivals has the cache misses of a batch overlap, in place of coming one by one.
func prefetchArrivals(arrivals []*arrival) {
	for _, a := range arrivals {
		prefetch.Value(a.peer)
	}
	media := make([]forward.Arrival, 0, udp.Batch)
	for _, a := range arrivals {
		if a.peer != nil && a.peer.member != nil {
			media = append(media, forward.Arrival{Member: a.peer.member, Datagram: a.Data})
		}
	}
	forward.Prefetch(media)
}

// receive sorts a datagram by its first byte (RFC 7983). Only STUN is taken from an address that has not passed STUN.
func (l *Loop) receive(a *arrival) {
	part, p := a.partition, a.peer
	l.current = part
	if part.closed || a.read < l.stall { //mutant:stalled-inbox
		return
	}
	if l.now-a.came > staleInput {
		l.plane.meter.overflows.Add(1)
		return
	}
	if p == nil {
		if isSTUN(a.Data) {
			part.receiveCheck(&a.Datagram)
			return
		}
		p = l.plane.directory.peerAt(a.From, part)
	}
	if p == nil || p.closed {
		return
	}
	l.videoGivesWay = l.now-a.came > lateVideo && l.plane.triage.dropping.Load()
	p.count(len(a.Data))
	switch {
	case p.tunnel != nil:
		p.receiveTunnelled(&a.Datagram)
	case isSTUN(a.Data):
		p.receiveAnswer(&a.Datagram)
	case p.receive(a.Data):
		p.heardMedia(a.Path())
	}
}

// receive takes a packet that is not STUN, and reports whether it was authentic and new SRTP or SRTCP.
func (p *peer) receive(packet []byte) bool {
	l := p.partition.loop
	switch first, pace := packet[0], &l.plane.pace; {
	case first >= 128 && first < 192:
		pace.hear(l.now)
		if forward.IsRTP(packet) {
			pace.stayAwake(l.now + awakeAfterMedia)
		}
		return p.receiveMedia(packet)
	case isDTLS(packet):
		pace.expectMore(l.now)
		p.receiveDTLS(packet)
	}
	return false
}

// forward does a partition's timed work, and sends its share of video.
func (l *Loop) forward(t ticket) {
	part := t.partition
	l.current = part
	if part.closed {
		return
	}
	part.catchUp()
	if tick := l.plane.timers.last.get(); part.ticked != tick {
		part.ticked = tick
		part.tick()
	}
	part.flush(t.packets)
	part.noteLag(l.waited(t.since))
	part.tickDue.set(min(part.clock+part.due()-part.roomTime, part.checksDue))
	part.weigh()
}

// release ends a partition's turn.
func (l *Loop) release(t ticket) {
	part := t.partition
	if part.input != nil {
		part.input.recycle()
	}
	part.input, part.loop = nil, nil
	if part.closed {
		part.commands = nil
		part.inbox.close()
	} else if part.inbox.release(len(part.commands) > 0 || part.hasVideo()) {
		l.ready = append(l.ready, part)
	}
}

// weigh sets the partition's claim on the loops, against the others in the queue.
func (part *partition) weigh() {
	weight := len(part.peers)
	waited, left := part.media.Backlog(part.now())
	part.unfinished.Store(left)
	recovering := part.crashed && part.clock < part.arrived+eagerSpan+settleSpan
	part.recovering.Store(recovering)
	if recovering {
		weight, waited = weight/recoveringDiscount, 0
	}
	part.overdue.Store(int32(min(waited/urgentAfter, maxUrgency-1)))
	part.weight.Store(int32(max(weight, 1)))
}

// each handles items in order. A panic ends the room that was being served,
// and costs the other rooms nothing.
func each[T any](l *Loop, items []T, handle func(T)) {
	for len(items) > 0 {
		func() {
			defer l.contain()
			for len(items) > 0 {
				item := items[0]
				items, l.current = items[1:], nil
				handle(item)
			}
		}()
	}
}

func (l *Loop) contain() {
	cause := recover()
	if cause == nil {
		return
	}
	if l.current == nil {
		panic(cause)
	}
	l.current.close()
	l.current.Owner.Notify(Failed{actor.Panicked(cause)})
}
