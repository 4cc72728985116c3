package tcp_test

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwork/lantern/internal/tcp"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestABurstPassesANarrowedWindowWhileTheReceiverKeepsTalking(t *testing.T) {
	for _, end := range []string{"dialer", "listener"} {
		t.Run(end, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			must(t, err)
			defer func() { _ = listener.Close() }()
			dialer := tcp.Dialer()
			if end == "listener" {
				dialer = new(net.Dialer)
				must(t, tcp.LimitSegments(listener))
			}
			receiver, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
			must(t, err)
			defer func() { _ = receiver.Close() }()
			sender, err := listener.Accept()
			must(t, err)
			defer func() { _ = sender.Close() }()
			burst := func() {
				const size = 4 << 20
				go func() { _, _ = sender.Write(make([]byte, size)) }()
				must(t, receiver.SetReadDeadline(time.Now().Add(5*time.Second)))
				if got, err := io.CopyN(io.Discard, receiver, size); err != nil {
					t.Fatalf("stalled after %d bytes: %v", got, err)
				}
			}

			burst() // Segments grow to their full size.
			narrowWindow(t, receiver.(*net.TCPConn))
			go func() {
				for err := error(nil); err == nil; time.Sleep(20 * time.Millisecond) {
					_, err = receiver.Write([]byte{0})
				}
			}()
			burst()
			burst()
		})
	}
}

// narrowWindow does what the kernel was seen to do by itself, in a takeover.
func narrowWindow(t *testing.T, conn *net.TCPConn) {
	socket, err := conn.SyscallConn()
	must(t, err)
	must(t, conn.SetReadBuffer(90652)) // This also keeps the kernel from widening it again.
	must(t, socket.Control(func(fd uintptr) {
		must(t, syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_WINDOW_CLAMP, 52224))
	}))
}

func TestAnAnswerCarriesTheFirstAcknowledgement(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer func() { _ = listener.Close() }()
	must(t, tcp.AnswerInPlaceOfAcks(listener))
	client, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer func() { _ = client.Close() }()
	server, err := listener.AcceptTCP()
	must(t, err)
	defer func() { _ = server.Close() }()
	socket, err := server.SyscallConn()
	must(t, err)
	must(t, socket.Control(func(fd uintptr) {
		if quick, err := syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK); quick != 0 || err != nil {
			t.Errorf("a new connection acknowledges at once: %d, %v", quick, err)
		}
	}))
}

func TestTheKernelKeepsLittleForAPeerThatDoesNotRead(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer func() { _ = listener.Close() }()
	must(t, tcp.LimitUnsent(listener))
	client, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer func() { _ = client.Close() }()
	server, err := listener.AcceptTCP()
	must(t, err)
	defer func() { _ = server.Close() }()
	socket, err := server.SyscallConn()
	must(t, err)
	must(t, socket.Control(func(fd uintptr) {
		for chunk := make([]byte, 16<<10); err == nil; {
			_, err = syscall.Write(int(fd), chunk)
		}
		if unsent, err := unix.IoctlGetInt(int(fd), unix.SIOCOUTQNSD); unsent > 128<<10 || err != nil {
			t.Errorf("the kernel holds %d bytes that it has not sent: %v", unsent, err)
		}
	}))
}
