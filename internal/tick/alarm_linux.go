package tick

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// alarm lets an idle poller wait in the runtime, as for any socket. A blocking system
// call would keep the runtime's monitor awake, and the runtime must not watch the
// poller itself, or it would wake for each packet again. So it watches a second epoll
// instance, which watches the poller only while it is armed.
type alarm struct {
	poller int
	file   *os.File
	raw    syscall.RawConn
}

func newAlarm(poller int) (*alarm, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, poller, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	a := &alarm{poller: poller, file: os.NewFile(uintptr(fd), "epoll")}
	if err == nil {
		a.raw, err = a.file.SyscallConn()
	}
	if err != nil {
		a.close()
		return nil, err
	}
	return a, nil
}

// wait returns when the poller has an event, or the alarm is closed.
func (a *alarm) wait() {
	var rung [1]unix.EpollEvent
	_ = a.raw.Read(func(fd uintptr) bool {
		// Arming again is harmless, and covers a ring that came before the runtime listened.
		_ = unix.EpollCtl(int(fd), unix.EPOLL_CTL_MOD, a.poller, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		return poll(int(fd), rung[:]) > 0
	})
}

func (a *alarm) close() { _ = a.file.Close() }
