package load

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/lanternwork/lantern/client"
)

// direct ignores any proxy that the environment names, and gives up connecting
// when ctx ends. net/http would go on for minutes, and hold a file for each attempt.
func direct(ctx context.Context) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}}
}

// dial is the client's Dial.
func (p *person) dial(ctx context.Context, address string) (client.Conn, error) {
	for _, base := range p.gateways {
		if hostOf(base) == hostOf(address) {
			p.record.Dials(base, p.room.g.now())
		}
	}
	delay := p.room.group.Network.Delay
	time.Sleep(4 * delay) // A round trip for TCP, and one for the upgrade.
	dialer := direct(ctx)
	defer dialer.CloseIdleConnections()
	conn, err := client.DialWebSocket(ctx, address, dialer)
	if err != nil || delay == 0 {
		return conn, err
	}
	return delayed(conn, delay), nil
}

func hostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return ""
	}
	return u.Host
}

// delayedConn holds each message back for a time, both ways.
type delayedConn struct {
	conn    client.Conn
	delay   time.Duration
	in, out chan parcel
	closed  <-chan struct{}
	close   context.CancelFunc
}

type parcel struct {
	message []byte
	err     error
	due     time.Time
}

// parcelsInFlight stands for the TCP window.
const parcelsInFlight = 256

func delayed(conn client.Conn, delay time.Duration) client.Conn {
	ctx, cancel := context.WithCancel(context.Background())
	d := &delayedConn{conn, delay, make(chan parcel, parcelsInFlight), make(chan parcel, parcelsInFlight), ctx.Done(), cancel}
	go func() {
		for {
			message, err := conn.Read()
			if d.post(d.in, message, err) != nil || err != nil {
				return
			}
		}
	}()
	go func() {
		for {
			message, err := d.collect(d.out)
			if err != nil {
				return
			}
			_ = conn.Write(message) // The reader learns of a broken connection.
		}
	}()
	return d
}

func (d *delayedConn) post(to chan<- parcel, message []byte, err error) error {
	select {
	case to <- parcel{message, err, time.Now().Add(d.delay)}:
		return nil
	case <-d.closed:
		return net.ErrClosed
	}
}

func (d *delayedConn) collect(from <-chan parcel) ([]byte, error) {
	select {
	case p := <-from:
		select {
		case <-time.After(time.Until(p.due)):
			return p.message, p.err
		case <-d.closed:
		}
	case <-d.closed:
	}
	return nil, net.ErrClosed
}

func (d *delayedConn) Read() ([]byte, error) { return d.collect(d.in) }

func (d *delayedConn) Write(message []byte) error { return d.post(d.out, message, nil) }

func (d *delayedConn) Close() error {
	d.close()
	return d.conn.Close()
}
