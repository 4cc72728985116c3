package relay

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/relay/tunnel"
)

// writeTimeout ends a connection whose client has stopped reading. Keep-alives end one that is idle and dead.
const writeTimeout = 30 * time.Second

// serveTCP is the passive end of ICE-TCP (RFC 6544).
func (r *relay) serveTCP(ctx context.Context, d *door) {
	var served sync.WaitGroup
	defer served.Wait()
	for {
		conn, err := d.Accept()
		if err != nil {
			return
		}
		s := r.openStream(ctx, conn.RemoteAddr().(*net.TCPAddr).AddrPort())
		s.timeout = 2 * tunnel.Interval // A client does not repeat a check over TCP.
		context.AfterFunc(s.ctx, func() { _ = conn.Close() })
		served.Go(func() {
			defer s.Close()
			frames := bufio.NewReader(conn)
			for !s.admitted {
				if !readFrame(frames, s.receive) {
					return
				}
			}
			d.prove(conn.RemoteAddr())
			served.Go(func() { writeFrames(conn, s) })
			for more := true; more; {
				more = readFrame(frames, s.receive)
			}
		})
	}
}

// readFrame passes on the next packet (RFC 4571), and reports whether to go on. One that is larger than the reader's buffer ends the connection.
func readFrame(frames *bufio.Reader, receive func(packet []byte)) bool {
	frame, err := frames.Peek(2)
	if err == nil {
		frame, err = frames.Peek(2 + int(binary.BigEndian.Uint16(frame)))
	}
	if err != nil {
		return false
	}
	receive(frame[2:])
	_, err = frames.Discard(len(frame))
	return err == nil
}

func writeFrames(conn net.Conn, s *stream) {
	defer s.Close()
	for frames := s.next(nil); frames != nil; frames = s.next(frames) {
		_ = conn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := conn.Write(frames); err != nil {
			return
		}
	}
}
