// Package usage measures what share of its CPU and bandwidth a process is using.
package usage

import (
	"fmt"
	"io/fs"
	"math"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"
)

// window is how long a rate is measured for. It spans a few periods of a CPU quota,
// within each of which a process runs freely and then not at all.
const window = 250 * time.Millisecond

// Meter turns a running total into the share of a limit that its rate takes.
type Meter struct {
	// Limit is the most that the total can grow by in a second. With 0 the share is 0.
	Limit float64

	total, share float64
	measured     time.Time
}

// Share returns the recent share, from 0 to 1. It reads the total once in a window.
func (m *Meter) Share(now time.Time, read func() float64) float32 {
	if elapsed := now.Sub(m.measured); elapsed >= window && m.Limit > 0 {
		total := read()
		if !m.measured.IsZero() {
			m.share = (m.share + min((total-m.total)/elapsed.Seconds()/m.Limit, 1)) / 2
		}
		m.total, m.measured = total, now
	}
	return float32(m.share)
}

// CPUSeconds returns the CPU time that this process has used.
func CPUSeconds() float64 {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for bad arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano()).Seconds()
}

// Cores returns how many cores this process may use, which under a quota can be a fraction.
// GOMAXPROCS will not do, since it is rounded up, and to at least two.
func Cores() float64 { return withinQuotas(os.DirFS("/"), float64(runtime.NumCPU())) }

// withinQuotas limits cores to the quotas of the process's cgroup, of either version, and of its parents.
func withinQuotas(root fs.FS, cores float64) float64 {
	groups, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(groups)) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case fields[1] == "":
			cores = min(cores, quota(root, "sys/fs/cgroup", fields[2], "cpu.max"))
		case slices.Contains(strings.Split(fields[1], ","), "cpu"):
			cores = min(cores, quota(root, "sys/fs/cgroup/cpu", fields[2], "cpu.cfs_quota_us", "cpu.cfs_period_us"))
		}
	}
	return cores
}

// quota returns the fewest cores that a group or any parent allows. Some files of each hold a quota and then a period.
// A container sees its own group at the mount, whatever its name.
func quota(root fs.FS, mount, group string, files ...string) float64 {
	cores := math.Inf(1)
	for group = path.Clean("/" + group); ; group = path.Dir(group) {
		var limit strings.Builder
		for _, file := range files {
			text, _ := fs.ReadFile(root, path.Join(mount, group, file))
			limit.Write(text)
		}
		var quota, period float64
		if _, err := fmt.Sscan(limit.String(), &quota, &period); err == nil && quota > 0 { // No quota reads "max" or -1.
			cores = min(cores, quota/period)
		}
		if group == "/" {
			return cores
		}
	}
}
