package main

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// Before Linux 6.17 a multipath socket refuses options that servers need, such as TCP_MAXSEG.
func TestServersListenOnPlainTCP(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{StoreNodes: 1, Gateways: 1, Workers: 1})
	for _, role := range []cluster.Role{cluster.Gateway, cluster.Worker, cluster.Store} {
		pid, _ := c.Processes(role)[0].PID()
		protocols := listeningProtocols(t, pid)
		if len(protocols) != 1 || !protocols[unix.IPPROTO_TCP] {
			t.Errorf("a %s listens with the protocols %v, and TCP is %d", role, protocols, unix.IPPROTO_TCP)
		}
	}
}

func listeningProtocols(t *testing.T, pid int) map[int]bool {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(process)
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		t.Fatal(err)
	}
	protocols := map[int]bool{}
	for _, file := range files {
		number, _ := strconv.Atoi(file.Name())
		fd, err := unix.PidfdGetfd(process, number, 0)
		if err != nil {
			continue // It has been closed since.
		}
		if listens, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ACCEPTCONN); listens == 1 {
			protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL)
			protocols[protocol] = true
		}
		_ = unix.Close(fd)
	}
	return protocols
}
