//go:build !portable

package udp

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// The test runs itself again in a network of its own, where loopback has a tunnel's MTU.
func TestANarrowRouteStillGetsEverything(t *testing.T) {
	const inside = "UDP_TEST_NARROW"
	if os.Getenv(inside) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), inside+"=1")
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		}
		if output, err := again.CombinedOutput(); again.Process == nil {
			t.Skipf("no network namespace: %v", err)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	narrowLoopback(t)
	for _, address := range []string{"127.0.0.1:0", "[::]:0"} {
		sender, receiver := listen(t, address), listen(t, "127.0.0.1:0")
		want := [][]byte{make([]byte, 1300), make([]byte, 1400), make([]byte, 1400), make([]byte, 100), make([]byte, 1500)}
		for _, data := range want {
			sender.Queue(Path{Remote: receiver.Addr()}, data)
		}
		sender.Flush()
		expect(t, receiver, netip.AddrPortFrom(receiver.Addr().Addr(), sender.Addr().Port()), want...)
	}
}

func narrowLoopback(t *testing.T) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Close(fd) }()
	mtu, _ := unix.NewIfreq("lo")
	mtu.SetUint32(1280)
	up, _ := unix.NewIfreq("lo")
	up.SetUint16(unix.IFF_UP)
	if err := errors.Join(unix.IoctlIfreq(fd, unix.SIOCSIFMTU, mtu), unix.IoctlIfreq(fd, unix.SIOCSIFFLAGS, up)); err != nil {
		t.Skipf("cannot set up loopback: %v", err)
	}
}
