//go:build !portable

package udp

import (
	"bytes"
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// inOwnNetwork runs the test again in a network of its own, where loopback has a tunnel's MTU. It reports whether this is that run.
func inOwnNetwork(t *testing.T) bool {
	const inside = "UDP_TEST_NARROW"
	if os.Getenv(inside) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		again.Env = append(os.Environ(), inside+"=1")
		again.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		}
		if output, err := again.CombinedOutput(); again.Process == nil {
			t.Skipf("no network namespace: %v", err)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, output)
		} else if bytes.Contains(output, []byte("--- SKIP")) {
			t.Skipf("%s", output)
		}
		return false
	}
	narrowLoopback(t)
	return true
}

func TestDropsInAnInterfacesQueueAreCounted(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
	slow := exec.CommandContext(t.Context(), "sh", "-c", "PATH=$PATH:/usr/sbin tc qdisc add dev lo root tbf rate 8kbit burst 5k limit 5k")
	if output, err := slow.CombinedOutput(); err != nil {
		t.Skipf("cannot shorten the queue: %v\n%s", err, output)
	}
	sender, receiver := listen(t, "127.0.0.1:0"), listen(t, "127.0.0.1:0")
	for range 100 {
		sender.Queue(Path{Remote: receiver.Addr()}, make([]byte, 1000))
		sender.Flush()
	}
	if refused, dropped := sender.TakeDropped(), QueueDrops(); refused > 0 || dropped < 60 || dropped > 95 {
		t.Errorf("of 100 datagrams for a queue of 10, %d were refused and %v counted as dropped", refused, dropped)
	}
}

func TestANarrowRouteStillGetsEverything(t *testing.T) {
	if !inOwnNetwork(t) {
		return
	}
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
