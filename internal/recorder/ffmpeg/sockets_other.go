//go:build !linux

package ffmpeg

// Stalled returns false, since only Linux shows the state of another process's connections.
func (*Process) Stalled() bool { return false }
