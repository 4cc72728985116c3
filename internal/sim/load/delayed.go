package load

import (
	"context"
	"net"
	"time"

	"github.com/lanternwork/lantern/client"
)

// delayedConn holds each message back, both ways, for the time that delay gives when it is sent.
type delayedConn struct {
	conn    client.Conn
	delay   func() time.Duration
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

func delayed(conn client.Conn, delay func() time.Duration) client.Conn {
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
	case to <- parcel{message, err, time.Now().Add(d.delay())}:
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

// Close takes as long to reach the gateway as a message would.
func (d *delayedConn) Close() error {
	d.close()
	time.AfterFunc(d.delay(), func() { _ = d.conn.Close() })
	return nil
}
