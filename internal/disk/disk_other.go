//go:build !linux

package disk

import "syscall"

// ErrCorrupt is a file system's word for damage to its own structures.
const ErrCorrupt = syscall.EIO
