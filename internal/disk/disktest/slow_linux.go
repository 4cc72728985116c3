package disktest

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SlowDisk sets how long each fsync and fdatasync takes, for the processes that are
// started on it. A seccomp filter holds the call, and then answers it without
// syncing, so that whatever else the machine's disk is doing adds nothing.
type SlowDisk struct {
	delay atomic.Int64
	calls chan func()
}

// NewSlowDisk returns one with no delay yet. It serves until the test's later cleanups have run.
func NewSlowDisk(t *testing.T) *SlowDisk {
	t.Helper()
	d := &SlowDisk{calls: make(chan func())}
	t.Cleanup(func() { close(d.calls) })
	go func() {
		runtime.LockOSThread() // The filter stays with the thread, which ends with this goroutine.
		for call := range d.calls {
			call()
		}
	}()
	var listener int
	var err error
	d.Start(func() { listener, err = interceptSyncs() })
	if err != nil {
		t.Skip("cannot intercept system calls:", err)
	}
	go d.serve(listener)
	return d
}

// Start runs a function that starts processes.
func (d *SlowDisk) Start(start func()) {
	done := make(chan struct{})
	d.calls <- func() { defer close(done); start() }
	<-done
}

// SetDelay applies to the calls that begin from now on.
func (d *SlowDisk) SetDelay(delay time.Duration) { d.delay.Store(int64(delay)) }

func interceptSyncs() (listener int, err error) {
	const isCall = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The call's number.
		{Code: isCall, K: unix.SYS_FSYNC, Jt: 2},
		{Code: isCall, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, errno
	}
	return int(fd), nil
}

// serve returns when nothing has the filter any more.
func (d *SlowDisk) serve(listener int) {
	var held sync.WaitGroup
	defer unix.Close(listener)
	defer held.Wait()
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(events, -1); err != nil {
			continue // A signal came.
		}
		if events[0].Revents&unix.POLLHUP != 0 {
			return
		} else if events[0].Revents&unix.POLLIN == 0 {
			continue // POLLERR, if a signal came while the kernel waited for the filter's lock.
		}
		var call struct { // struct seccomp_notif
			id uint64
			_  [72]byte
		}
		if !ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call)) {
			continue // The caller has died.
		}
		held.Go(func() {
			time.Sleep(time.Duration(d.delay.Load()))
			answer := struct { // struct seccomp_notif_resp
				id uint64
				_  [16]byte // Zeros mean success.
			}{id: call.id}
			ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&answer))
		})
	}
}

func ioctl(fd int, request uintptr, argument unsafe.Pointer) (ok bool) {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument)); errno != unix.EINTR {
			return errno == 0
		}
	}
}
