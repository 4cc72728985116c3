package disktest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// MayMount runs the test again in namespaces of its own, and is true only there.
func MayMount(t *testing.T) bool {
	t.Helper()
	const mark = "DISKTEST_MAY_MOUNT"
	if os.Getenv(mark) != "" {
		return true
	}
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gosec // The test itself.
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

// Mount puts an empty disk over a folder, until the test ends. It takes memory only for what is written.
func Mount(t *testing.T, path string, size int) {
	t.Helper()
	if err := syscall.Mount("tmpfs", path, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		t.Skip("cannot mount a small disk:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(path, syscall.MNT_DETACH) })
}

// Fill shrinks a mounted disk to what is on it, and returns the undo.
func Fill(t *testing.T, path string) (free func()) {
	t.Helper()
	resize := func(size uint64) error {
		return syscall.Mount("", path, "", syscall.MS_REMOUNT, fmt.Sprint("size=", size))
	}
	for {
		var disk syscall.Statfs_t
		err := syscall.Statfs(path, &disk)
		if err == nil {
			err = resize(max(disk.Blocks-disk.Bfree, 1) * uint64(disk.Bsize))
		}
		if errors.Is(err, syscall.EINVAL) {
			continue // More was written meanwhile.
		}
		if err != nil {
			t.Fatal(err)
		}
		return func() {
			if err := resize(disk.Blocks * uint64(disk.Bsize)); err != nil {
				t.Error(err)
			}
		}
	}
}
