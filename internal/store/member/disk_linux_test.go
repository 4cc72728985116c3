package member

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// mayMount runs the test again in namespaces of its own, and is true only there.
func mayMount(t *testing.T) bool {
	const mark = "MEMBER_TEST_MAY_MOUNT"
	if os.Getenv(mark) != "" {
		return true
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env = append(os.Environ(), mark+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := cmd.CombinedOutput()
	if failed := new(exec.ExitError); errors.As(err, &failed) {
		t.Fatalf("%s", output)
	} else if err != nil {
		t.Skip("no user namespaces:", err)
	}
	return false
}

// fill takes the rest of a stopped node's disk, and returns the undo.
func (n *testNode) fill() (free func()) {
	t, path := n.store.t, filepath.Join(n.cfg.Data, "filler")
	var disk syscall.Statfs_t
	must(t, syscall.Statfs(n.cfg.Data, &disk))
	filler, err := os.Create(path)
	must(t, err)
	defer filler.Close()
	must(t, syscall.Fallocate(int(filler.Fd()), 0, 0, int64(disk.Bavail)*disk.Bsize))
	return func() { must(t, os.Remove(path)) }
}

func TestFullDisks(t *testing.T) {
	if !mayMount(t) {
		return
	}
	s := newStore(t, 3)
	for _, n := range s.nodes {
		if err := syscall.Mount("tmpfs", n.cfg.Data, "tmpfs", 0, "size=96m"); err != nil {
			t.Skip("cannot mount a small disk:", err)
		}
		t.Cleanup(func() {
			kill(n)
			must(t, syscall.Unmount(n.cfg.Data, syscall.MNT_DETACH))
		})
	}
	start(s.nodes...)
	s.await(s.nodes...)
	// 8 MiB, in pieces: on a slow machine, one write of it would outlast its leader.
	for i := range 256 {
		s.eventually("ballast", func() bool { return s.put(fmt.Sprint("ballast/", i), make([]byte, 32<<10)) })
	}
	s.write(20)
	era := s.era()

	// With a quorum, a node that has no room for two copies gives up its old one.
	n := s.followers()[0]
	kill(n)
	free := n.fill()
	start(n)
	s.checkWhole(era, s.nodes...)
	free()

	// With none, every disk is evidence, so they wait for space.
	kill(s.nodes...)
	var undo []func()
	for _, n := range s.nodes {
		undo = append(undo, n.fill())
	}
	start(s.nodes...)
	s.checkHalted(s.nodes...)
	for _, free := range undo {
		free()
	}
	s.checkWhole(era, s.nodes...)
}
