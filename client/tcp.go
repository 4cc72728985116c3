package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/pion/stun/v4"
)

// maxBursts bounds what waits for a slow connection: about a second of a camera's and a microphone's.
const maxBursts = 128

// tcpSocket is a Socket over ICE-TCP (RFC 6544). It dials whenever it has a check for an address, and no connection.
type tcpSocket struct {
	ctx     context.Context
	cancel  context.CancelFunc
	receive Receiver
	lines   map[netip.AddrPort]*tcpLine
}

// tcpLine is one connection, from its dial to its end.
type tcpLine struct {
	ctx    context.Context
	end    context.CancelFunc
	bursts chan []byte
}

// redialIfSilent is called while checks go unanswered. A connection can die with no reset, as when a NAT forgets it.
func (t *transport) redialIfSilent(quiet, now time.Duration) {
	if t.overTCP && t.cipher != nil && quiet >= quietAfter && now-t.redialled >= beatInterval {
		t.redialled = now
		_ = t.rebind() // A tcpSocket can always be had.
		t.ice.doubt(now)
	}
}

func listenTCP(receive Receiver) (Socket, error) {
	s := &tcpSocket{receive: receive, lines: map[netip.AddrPort]*tcpLine{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (s *tcpSocket) Send(datagrams [][]byte, to netip.AddrPort) {
	line := s.lines[to]
	if line == nil || line.ctx.Err() != nil {
		// A relay takes nothing ahead of a check, and checks are paced.
		if len(datagrams) == 0 || !stun.IsMessage(datagrams[0]) {
			return
		}
		line = &tcpLine{bursts: make(chan []byte, maxBursts)}
		line.ctx, line.end = context.WithCancel(s.ctx)
		s.lines[to] = line
		go s.write(line, to)
	}
	var frames []byte
	for _, d := range datagrams {
		frames = append(binary.BigEndian.AppendUint16(frames, uint16(len(d))), d...)
	}
	select {
	case line.bursts <- frames:
	default:
	}
}

// write ends the line at the first failure either way.
func (s *tcpSocket) write(line *tcpLine, to netip.AddrPort) {
	defer line.end()
	conn, err := (&net.Dialer{Timeout: quietAfter}).DialContext(line.ctx, "tcp", to.String())
	if err != nil {
		return
	}
	context.AfterFunc(line.ctx, func() { _ = conn.Close() })
	go func() {
		defer line.end()
		s.read(bufio.NewReader(conn), to)
	}()
	for err == nil {
		select {
		case frames := <-line.bursts:
			_, err = conn.Write(frames)
		case <-line.ctx.Done():
			return
		}
	}
}

func (s *tcpSocket) read(frames io.Reader, from netip.AddrPort) {
	for buffer := make([]byte, maxDatagram); ; {
		_, err := io.ReadFull(frames, buffer[:2])
		size := binary.BigEndian.Uint16(buffer)
		if err != nil || size > maxDatagram {
			return
		}
		if _, err := io.ReadFull(frames, buffer[:size]); err != nil {
			return
		}
		s.receive(buffer[:size], from)
	}
}

func (s *tcpSocket) Close() error {
	s.cancel()
	return nil
}
