package plane

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	loadWindow = 250 * time.Millisecond
	// A loop that never rests may still keep up, as longer passes cost less for each packet.
	// It is behind if a pass leaves input waiting, or if video waits for longPass.
	longPass = 25 * time.Millisecond
	// Video that has waited for lateVideo will soon be of no use.
	lateVideo = 150 * time.Millisecond
	// settleSpan is how long a takeover's backlog may last, after its rooms are back.
	settleSpan = 500 * time.Millisecond
)

// meter measures a loop's load. Any goroutine may read its atomics, which follow every loadWindow.
type meter struct {
	busy atomic.Uint32
	// carried is how many people that load was measured with.
	carried                  atomic.Int32
	totalSent, totalReceived atomic.Uint64

	// The window so far. behind is the part of worked that was spent in passes that fell behind.
	began, worked, behind time.Duration
	// These count bytes, with IP and UDP headers.
	sent, received int
}

// window is how a loop fared for a loadWindow.
type window struct {
	end, length time.Duration
	// These are shares of the time.
	busy, behind float32
	// lag is how long video had waited at its end, and dropped says that the kernel dropped input.
	lag     time.Duration
	dropped bool
	// settling says that rooms have just been taken over, whose keyframes make a backlog that passes.
	settling bool
}

func (w window) harmed() bool { return (w.dropped || w.lag > lateVideo) && !w.settling }

// load is the share of its time that the loop has lately been busy.
func (m *meter) load() float32 { return math.Float32frombits(m.busy.Load()) }

// observe takes a pass, and how long video had waited by its end. It reports whether that ended a window.
func (m *meter) observe(l *Loop, worked, lag time.Duration, inputLeft bool) (w window, ended bool) {
	if m.worked += worked; inputLeft || max(worked, lag) > longPass {
		m.behind += worked
	}
	length := l.now - m.began
	if length < loadWindow {
		return window{}, false
	}
	m.busy.Store(math.Float32bits((m.load() + min(float32(m.worked)/float32(length), 1)) / 2))
	m.carried.Store((m.carried.Load() + l.people.Load()) / 2)
	m.countBytes()
	overflows := l.socket.TakeOverflows()
	receiveDrops.Add(float64(overflows))
	sendDrops.Add(float64(l.socket.TakeDropped()))
	w = window{l.now, length, m.load(), float32(m.behind) / float32(length), lag, overflows > 0, l.settling()}
	m.began, m.worked, m.behind = l.now, 0, 0
	return w, true
}

func (m *meter) countBytes() {
	m.totalSent.Add(uint64(m.sent))
	m.totalReceived.Add(uint64(m.received))
	bytesOut.Add(float64(m.sent))
	bytesIn.Add(float64(m.received))
	m.sent, m.received = 0, 0
}

func (m *meter) idle() {
	m.busy.Store(0)
	m.countBytes()
}
