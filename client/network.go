package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/coder/websocket"
)

const (
	maxDatagram = 1500
	// maxMessage leaves room for the roster of the largest room.
	maxMessage = 64 << 20
)

// A Receiver takes one datagram. It may overwrite the bytes, keeps none of
// them, and runs the client's callbacks before it returns.
type Receiver func(datagram []byte, from netip.AddrPort)

// A Socket is the sending half of a UDP socket. The client calls it under a
// lock, so neither method may wait for a Receiver.
type Socket interface {
	// Send sends a burst. It keeps none of the bytes, and what it cannot send is lost.
	Send(datagrams [][]byte, to netip.AddrPort)
	Close() error
}

// ListenUDP opens a socket on a free port, for IPv4 and IPv6.
func ListenUDP(receive Receiver) (Socket, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	// Room for the keyframes of every slot at once. The system may grant less.
	_ = conn.SetReadBuffer(2 << 20)
	go func() {
		buf := make([]byte, maxDatagram)
		for {
			n, from, err := conn.ReadFromUDPAddrPort(buf)
			if errors.Is(err, net.ErrClosed) {
				return
			}
			if err == nil {
				receive(buf[:n], from)
			}
		}
	}()
	return udpSocket{conn}, nil
}

type udpSocket struct{ *net.UDPConn }

func (s udpSocket) Send(datagrams [][]byte, to netip.AddrPort) {
	for _, d := range datagrams {
		_, _ = s.WriteToUDPAddrPort(d, to) // ICE checks notice a path that stays broken
	}
}

// A Conn carries signalling messages. One goroutine reads while another writes.
type Conn interface {
	Read() ([]byte, error)
	Write(message []byte) error
	// Close ends the connection at once, and unblocks Read and Write.
	Close() error
}

// A PolledConn is a Conn that never blocks, for a program that drives thousands of
// clients from one loop. The client then needs no goroutine for it.
//
// Read returns nil and no error when there is no message yet. The client calls Write
// under a lock.
type PolledConn interface {
	Conn
	// OnReadable has f called whenever Read may have something new, which after Close is an
	// error. The calls come one at a time, and never from within a method of the connection.
	OnReadable(f func())
}

// A Timer is the part of a time.Timer that the client uses. It calls these under a lock.
type Timer interface {
	Reset(d time.Duration) bool
	Stop() bool
}

// DialWebSocket opens a signalling connection through httpClient, which may be nil.
func DialWebSocket(ctx context.Context, url string, httpClient *http.Client) (Conn, error) {
	conn, _, err := websocket.Dial(ctx, url, &websocket.DialOptions{HTTPClient: httpClient}) //nolint:bodyclose // the connection owns it
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	conn.SetReadLimit(maxMessage)
	return webSocket{conn}, nil
}

type webSocket struct{ conn *websocket.Conn }

func (w webSocket) Read() ([]byte, error) {
	_, message, err := w.conn.Read(context.Background())
	return message, err
}

func (w webSocket) Write(message []byte) error {
	return w.conn.Write(context.Background(), websocket.MessageBinary, message)
}

func (w webSocket) Close() error { return w.conn.CloseNow() }
