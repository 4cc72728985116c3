package disk

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// CheckInMemory fails unless a folder is on a file system that only memory holds.
func CheckInMemory(dir string) error {
	var system unix.Statfs_t
	if err := unix.Statfs(dir, &system); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if system.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs", dir)
	}
	return nil
}
