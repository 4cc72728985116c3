package client

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
)

// maxBursts bounds what waits for a slow connection: about a second of a camera's and a microphone's.
const maxBursts = 128

// tcpSocket is a Socket over ICE-TCP (RFC 6544). It dials each address that it is asked to send to, once.
type tcpSocket struct {
	ctx     context.Context
	cancel  context.CancelFunc
	receive Receiver
	bursts  map[netip.AddrPort]chan []byte
}

func listenTCP(receive Receiver) (Socket, error) {
	s := &tcpSocket{receive: receive, bursts: map[netip.AddrPort]chan []byte{}}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s, nil
}

func (s *tcpSocket) Send(datagrams [][]byte, to netip.AddrPort) {
	if s.bursts[to] == nil {
		s.bursts[to] = make(chan []byte, maxBursts)
		go s.write(to, s.bursts[to])
	}
	var frames []byte
	for _, d := range datagrams {
		frames = append(binary.BigEndian.AppendUint16(frames, uint16(len(d))), d...)
	}
	select {
	case s.bursts[to] <- frames:
	default:
	}
}

// write ends at the first failure, which ICE checks then notice.
func (s *tcpSocket) write(to netip.AddrPort, bursts <-chan []byte) {
	conn, err := new(net.Dialer).DialContext(s.ctx, "tcp", to.String())
	if err != nil {
		return
	}
	context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	go s.read(bufio.NewReader(conn), to)
	for err == nil {
		select {
		case frames := <-bursts:
			_, err = conn.Write(frames)
		case <-s.ctx.Done():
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
