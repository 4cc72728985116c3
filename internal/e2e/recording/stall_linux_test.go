//go:build faults

package recording

import (
	"cmp"
	"io"
	"net"
	"net/url"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/adminpb"
)

// withBuffer sets how many bytes a socket's kernel takes that nobody reads.
func withBuffer(size int) *net.ListenConfig {
	return &net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		set := func(fd uintptr) { err = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, size) }
		return cmp.Or(socket.Control(set), err)
	}}
}

// stallable passes one connection on to a stream's server. After stall it takes no more, and says nothing.
func stallable(t *testing.T, streamURL string, buffer int) (proxied string, stall func()) {
	address, err := url.Parse(streamURL)
	check(t, err)
	server, err := net.Dial("tcp", address.Host)
	check(t, err)
	t.Cleanup(func() { _ = server.Close() })
	listener, err := withBuffer(buffer).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	accepted := make(chan net.Conn, 1)
	go func() {
		if conn, err := listener.Accept(); err == nil {
			accepted <- conn
			go func() { _, _ = io.Copy(conn, server) }()
			_, _ = io.Copy(server, conn)
		}
	}()
	address.Host = listener.Addr().String()
	return address.String(), func() {
		conn := <-accepted
		t.Cleanup(func() { _ = conn.Close() })
		check(t, conn.SetReadDeadline(time.Now()))
	}
}

func TestAStreamWhoseServerFallsSilentHasAHole(t *testing.T) {
	t.Parallel()
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	_, direct := newRTMPServer(t)
	proxied, stall := stallable(t, direct, 32<<10) // That is about two seconds of the stream.
	id := m.start(&adminpb.StartRecording{Url: proxied, Height: 360})
	m.awaitState("active", id)
	stall()
	stalled := time.Now()
	m.awaitState("interrupted", id)
	m.stop(id)
	if holes := m.awaitEnd(id, "starting active interrupted finishing finished").Holes; len(holes) != 1 || holes[0].From.AsTime().Sub(stalled) > 10*time.Second {
		t.Errorf("the server took nothing from %v on, and the holes are %v", stalled.UTC(), holes)
	}
}

func TestAStreamWhoseServerHangsBehindALargeBufferHasAHole(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "it lists no hole")
	m := newMeeting(t, cluster.Config{Recorders: 1}, nil)
	m.converse()
	_, direct := newRTMPServer(t)
	proxied, stall := stallable(t, direct, 1<<20)
	id := m.start(&adminpb.StartRecording{Url: proxied, Height: 360})
	m.awaitState("active", id)
	stall()
	time.Sleep(3 * time.Second)
	if len(m.get(id).Holes) == 0 {
		t.Error("the server has read nothing for 3 s, and it lists no hole")
	}
}
