package phone

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/lanternwork/lantern/internal/datachannel"
)

// link is one DTLS connection, as far as pion's SCTP uses one. It lasts as long as its keys.
type link struct {
	net.Conn
	p       *Phone
	ctx     context.Context
	cancel  func()
	records *datachannel.Records
	inbound chan []byte
}

// do runs f under the phone's lock, unless the link has ended.
func (l *link) do(f func()) {
	l.p.do(func() {
		if l.ctx.Err() == nil {
			f()
		}
	})
}

func (l *link) fail(err error) {
	l.do(func() { l.p.end(fmt.Errorf("its data channel has ended: %w", err)) })
}

func (*link) Close() error                     { return nil }
func (*link) SetReadDeadline(time.Time) error  { return nil }
func (*link) SetWriteDeadline(time.Time) error { return nil }

func (l *link) Write(packet []byte) (int, error) {
	l.do(func() { l.p.path.send(l.records.Seal(packet)) })
	return len(packet), nil
}

func (l *link) Read(packet []byte) (int, error) {
	select {
	case data := <-l.inbound:
		return copy(packet, data), nil
	case <-l.ctx.Done():
		return 0, net.ErrClosed
	}
}
