package cluster

import (
	"bytes"
	"net"
	"time"
)

// delayLine runs what it is given a fixed time later, in order. A nil one runs it at once.
type delayLine struct {
	delay time.Duration
	queue chan delayed
}

type delayed struct {
	due time.Time
	run func()
}

// newDelayLine returns one that lasts until it is closed, or nil for no delay.
func newDelayLine(delay time.Duration) *delayLine {
	if delay == 0 {
		return nil
	}
	const onTheWay = 1024
	l := &delayLine{delay: delay, queue: make(chan delayed, onTheWay)}
	go func() {
		for next := range l.queue {
			time.Sleep(time.Until(next.due))
			next.run()
		}
	}()
	return l
}

// pass has some data sent. It keeps no reference to that.
func (l *delayLine) pass(data []byte, send func([]byte)) {
	if l == nil {
		send(data)
		return
	}
	data = bytes.Clone(data)
	l.queue <- delayed{time.Now().Add(l.delay), func() { send(data) }}
}

func (l *delayLine) close() {
	if l != nil {
		close(l.queue)
	}
}

// distant returns a connection whose bytes take some time each way.
func distant(conn net.Conn, oneWay time.Duration) net.Conn {
	if oneWay == 0 {
		return conn
	}
	near, far := net.Pipe()
	carry := func(to, from net.Conn) {
		line := newDelayLine(oneWay)
		defer line.close()
		defer line.pass(nil, func([]byte) { _ = to.Close() })
		for buffer := make([]byte, 16<<10); ; {
			size, err := from.Read(buffer)
			if err != nil {
				return
			}
			line.pass(buffer[:size], func(data []byte) { _, _ = to.Write(data) }) // If the reader has gone, the other direction tells the writer.
		}
	}
	go carry(far, conn)
	go carry(conn, far)
	return near
}
