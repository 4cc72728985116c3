//go:build !linux

package disk

import "errors"

// CheckInMemory fails, since only Linux is known to have a file system that only memory holds.
func CheckInMemory(string) error { return errors.ErrUnsupported }
