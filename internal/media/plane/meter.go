package plane

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	loadWindow = 250 * time.Millisecond
	// A window with fewer packets of video than this says little of what one costs.
	minCostSample = 200
	// The cost of a packet is the lowest lately seen, since stolen time and short batches only
	// ever add to it. It rises by at most this factor in a window.
	costCreep = 1.02
)

// meter measures the plane's load. The loops add to its atomics, and its timers end each window.
type meter struct {
	traffic trafficTotal
	// worked is all the time that the loops have worked. strayTime of that went on reading datagrams that were for nobody.
	worked, strayTime atomic.Int64
	// busy is a float32: the share of all loops' time that they have lately worked for somebody.
	busy atomic.Uint32
	// inletsBehind counts the sockets whose last reading left input.
	inletsBehind atomic.Int32

	// The window so far: the time that went on some packets of video, and the input that inboxes dropped.
	videoTime, videoPackets, overflows atomic.Int64
	began                              time.Duration
	// discarded says that a socket's unread input was dropped.
	discarded atomic.Bool
	// deaf is all the time whose input was lost. Time in which some of it was counts by that share.
	deaf atomic.Int64
	// These are what worked and strayTime were when the window began.
	workedBefore, strayBefore time.Duration
	// reported is the traffic that the metrics have.
	reported   Traffic
	packetCost float64
}

// window is how the plane fared for a loadWindow.
type window struct {
	end time.Duration
	// cores is how many of its loops were at work, on average.
	cores, loops float64
	// packetCost is the seconds that it takes to send a packet of video.
	packetCost float64
	// dropped says that input was lost.
	dropped bool
	// settling says that rooms have just been taken over, whose keyframes make a backlog that passes.
	settling bool
}

func (m *meter) load() float32 { return math.Float32frombits(m.busy.Load()) }

// charge takes a loop's pass.
func (m *meter) charge(l *Loop) {
	m.worked.Add(int64(l.now - l.metered))
	m.traffic.add(l.traffic)
	l.traffic = Traffic{}
	if dropped := l.socket.TakeDropped(); dropped > 0 {
		sendDrops.Add(float64(dropped))
	}
}

func (m *meter) chargeVideo(spent time.Duration, packets uint64) {
	if packets > 0 {
		m.videoTime.Add(int64(spent))
		m.videoPackets.Add(int64(packets))
	}
}

// endWindow reports whether a window has ended.
func (m *meter) endWindow(p *Plane, now time.Duration) (w window, ended bool) {
	length := now - m.began
	if length < loadWindow {
		return window{}, false
	}
	m.began = now
	w = window{end: now, loops: float64(len(p.loops)), settling: p.pace.settling(now)}
	worked := time.Duration(m.worked.Load())
	w.cores, m.workedBefore = min(float64(worked-m.workedBefore)/float64(length), w.loops), worked
	stray := time.Duration(m.strayTime.Load())
	useful := max(w.cores-float64(stray-m.strayBefore)/float64(length), 0)
	m.strayBefore = stray
	m.busy.Store(math.Float32bits((m.load() + float32(useful/w.loops)) / 2))

	if spent, packets := time.Duration(m.videoTime.Swap(0)), m.videoPackets.Swap(0); packets >= minCostSample {
		if cost := spent.Seconds() / float64(packets); m.packetCost == 0 {
			m.packetCost = cost
		} else {
			m.packetCost = min(cost, m.packetCost*costCreep)
		}
	}
	overflows := m.overflows.Swap(0)
	for _, in := range p.inlets {
		overflows += int64(in.socket.TakeOverflows())
	}
	w.packetCost, w.dropped = m.packetCost, m.discarded.Swap(false) || overflows > 0

	traffic := m.traffic.read()
	if overflows > 0 {
		came := overflows + int64(traffic.ReceivedPackets-m.reported.ReceivedPackets)
		m.deaf.Add(int64(length) * overflows / came)
	}
	receiveDrops.Add(float64(overflows))
	bytesOut.Add(float64(traffic.SentBytes - m.reported.SentBytes))
	bytesIn.Add(float64(traffic.ReceivedBytes - m.reported.ReceivedBytes))
	m.reported = traffic
	return w, true
}
