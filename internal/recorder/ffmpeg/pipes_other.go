//go:build !linux

package ffmpeg

import "os"

// Unread returns 0, since only Linux tells a pipe's writer how many bytes wait in it.
func Unread(*os.File) int { return 0 }

// Widen does nothing, since only Linux can change a pipe's size.
func Widen(*os.File) {}
