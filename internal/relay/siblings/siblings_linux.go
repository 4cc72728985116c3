package siblings

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lanternwork/lantern/internal/udp"
)

const (
	// seats is how many processes of one port can be watched.
	seats = 16
	// A process is frozen once it has missed this many heartbeats in a row.
	heartbeat, maxMissed = 100 * time.Millisecond, 7
	// One that has not even handed over its sockets is killed after this many.
	maxUngreeted = 20
	// searchInterval is how soon a new process is watched.
	searchInterval = 250 * time.Millisecond
	network        = "unixpacket"
)

var errWithdrawn = errors.New("a sibling has withdrawn this process's sockets")

// Socket is a UDP socket or a TCP listener.
type Socket interface{ Control(func(fd uintptr)) error }

// Watch takes part until ctx ends, or until a sibling has taken this process for frozen, which it reports.
// Either way the sockets have been withdrawn, since closing them does nothing while a frozen sibling has copies.
func Watch(ctx context.Context, port netip.AddrPort, sockets []Socket) (takenForFrozen bool) {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	var running sync.WaitGroup
	seated := false
	for seat := range seats {
		// An abstract name belongs to the network namespace, as the port does, and ends with its process.
		address := &net.UnixAddr{Net: network, Name: fmt.Sprintf("@lantern-relay/%v/%d", port, seat)}
		if !seated {
			if listener, err := net.ListenUnix(network, address); err == nil {
				seated = true
				running.Go(func() { serve(ctx, listener, sockets, end) })
				continue
			}
		}
		running.Go(func() { watchSeat(ctx, address) })
	}
	running.Wait()
	for _, socket := range sockets {
		_ = socket.Control(func(fd uintptr) { withdraw(int(fd)) }) // One that is closed needs nothing.
	}
	return errors.Is(context.Cause(ctx), errWithdrawn)
}

// withdraw leaves further clients to the port's other sockets.
func withdraw(fd int) {
	if kind, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); kind == unix.SOCK_STREAM {
		_ = unix.Shutdown(fd, unix.SHUT_RD) // It fails if another sibling was first.
	} else if err := udp.Yield(fd); err != nil {
		slog.Error("cannot take a socket out of the shared port", "error", err)
	}
}

// ListenAgain returns a TCP listener that has been withdrawn to its port.
func ListenAgain(listener Socket) (err error) {
	controlErr := listener.Control(func(fd uintptr) { err = unix.Listen(int(fd), unix.SOMAXCONN) })
	return errors.Join(controlErr, err)
}

// serve lets every sibling watch this process.
func serve(ctx context.Context, listener *net.UnixListener, sockets []Socket, end func(error)) {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	var running sync.WaitGroup
	defer running.Wait()
	for ctx.Err() == nil {
		conn, err := listener.AcceptUnix()
		if err != nil {
			pause(ctx, searchInterval)
			continue
		}
		running.Go(func() { converse(ctx, conn, func(int) { beat(conn, sockets, end) }) })
	}
}

// beat sends each socket and then heartbeats. The only thing that a watcher ever says is that it has withdrawn the sockets.
func beat(conn *net.UnixConn, sockets []Socket, end func(error)) {
	word := make([]byte, 1)
	for _, socket := range sockets {
		_ = socket.Control(func(fd uintptr) { _, _, _ = conn.WriteMsgUnix(word, unix.UnixRights(int(fd)), nil) })
	}
	for err := os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
		_, _ = conn.Write(word) // The read shows whether the watcher has gone.
		_ = conn.SetReadDeadline(time.Now().Add(heartbeat))
		if _, err = conn.Read(word); err == nil {
			end(errWithdrawn)
		}
	}
}

// watchSeat watches one process after another.
func watchSeat(ctx context.Context, address *net.UnixAddr) {
	for ; ctx.Err() == nil; pause(ctx, searchInterval) {
		if conn, err := net.DialUnix(network, nil, address); err == nil {
			converse(ctx, conn, func(pid int) {
				if withdrawWhenSilent(conn, pid) {
					slog.Warn("a relay that shares the port stands still, and its clients are taken from it")
					_, _ = conn.Write([]byte{0})
					_ = conn.SetReadDeadline(time.Time{})
					_, _ = io.Copy(io.Discard, conn) // Closing first could reset the connection ahead of that word.
				}
			})
		}
	}
}

// withdrawWhenSilent holds a sibling's sockets, and reports whether that has frozen or else gone.
// It counts its own waits and not the clock's time, so a pause of this process is no evidence.
func withdrawWhenSilent(conn *net.UnixConn, pid int) (frozen bool) {
	var held []int
	var first sync.Once
	defer func() {
		for _, fd := range held {
			if frozen {
				withdraw(fd)
			}
			_ = unix.Close(fd)
		}
	}()
	word, control := make([]byte, 1), make([]byte, unix.CmsgSpace(4))
	for missed := 0; missed < maxMissed || len(held) == 0; {
		_ = conn.SetReadDeadline(time.Now().Add(heartbeat))
		_, size, _, _, err := conn.ReadMsgUnix(word, control)
		missed++
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if missed == maxUngreeted {
				kill(pid)
			}
			continue
		} else if err != nil {
			return false
		}
		missed = 0
		if messages, _ := unix.ParseSocketControlMessage(control[:size]); len(messages) > 0 {
			fds, _ := unix.ParseUnixRights(&messages[0])
			held = append(held, fds...)
		} else {
			first.Do(func() { slog.Info("watching a relay that shares the port") })
		}
	}
	return true
}

// kill ends a sibling that was frozen before this process began to watch it. Nothing else can take
// its sockets out of the port, or its copies of those of a process that has crashed since.
// Its id is 0 if it is in another PID namespace.
func kill(pid int) {
	if pid <= 0 || pid == os.Getpid() {
		slog.Error("a relay that shares the port stands still, and keeps some clients until it is killed")
		return
	}
	slog.Warn("killing a relay that shares the port, and has stood still since this one started", "pid", pid)
	if err := unix.Kill(pid, unix.SIGKILL); err != nil {
		slog.Error("cannot kill that relay", "pid", pid, "error", err)
	}
}

// converse runs talk if the peer is of this process's user, as all that share a port are, and then closes the connection.
func converse(ctx context.Context, conn *net.UnixConn, talk func(pid int)) {
	hangUp := func() { _ = conn.Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	var peer *unix.Ucred
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if found, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
				peer = found
			}
		})
	}
	if peer != nil && int(peer.Uid) == os.Geteuid() {
		talk(int(peer.Pid))
	}
}

func pause(ctx context.Context, length time.Duration) {
	select {
	case <-time.After(length):
	case <-ctx.Done():
	}
}
