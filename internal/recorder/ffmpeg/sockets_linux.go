package ffmpeg

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// These are columns of /proc/net/tcp, which package procfs reads only in part.
const timerColumn, timeoutsColumn, inodeColumn = 5, 6, 9

const (
	// closedWindowTimer runs while the other end takes no more.
	closedWindowTimer = "04:"
	// stallTimeouts is how many timeouts in a row no single lost packet explains. They take at least 600 ms.
	stallTimeouts = 2
)

// Stalled reports whether one of its connections holds data that the other end has stopped taking.
// ffmpeg itself learns of that only once the kernel's buffer is full, which can take minutes.
func (p *Process) Stalled() bool {
	process, err := procfs.NewProc(p.pid)
	if err != nil {
		return false // It has ended.
	}
	files, _ := process.FileDescriptorTargets()
	for _, family := range []string{"tcp", "tcp6"} {
		table, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", p.pid, family)) // A kernel may have no IPv6.
		for line := range strings.Lines(string(table)) {
			socket := strings.Fields(line)
			if slices.Contains(files, "socket:["+socket[inodeColumn]+"]") && isStalled(socket) {
				return true
			}
		}
	}
	return false
}

func isStalled(socket []string) bool {
	timeouts, _ := strconv.ParseUint(socket[timeoutsColumn], 16, 32)
	return timeouts >= stallTimeouts || strings.HasPrefix(socket[timerColumn], closedWindowTimer)
}
