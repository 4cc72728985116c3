//go:build faults

package recording

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/cluster/clustertest"
)

// watchedFFmpeg returns a program that is ffmpeg, and a function that signals each of its runs so far whose arguments match a pattern.
func watchedFFmpeg(t *testing.T, pattern string) (program string, signal func(syscall.Signal)) {
	ids := filepath.Join(t.TempDir(), "ids")
	program = clustertest.Script(t, t.TempDir(), "ffmpeg", fmt.Sprintf("#!/bin/sh\ncase \"$*\" in %s) echo $$ >>%s;; esac\nexec ffmpeg \"$@\"\n", pattern, ids))
	return program, func(s syscall.Signal) {
		listed, err := os.ReadFile(ids)
		check(t, err)
		check(t, os.Remove(ids))
		for id := range strings.FieldsSeq(string(listed)) {
			pid, err := strconv.Atoi(id)
			check(t, err)
			_ = syscall.Kill(pid, s) // It may have ended.
		}
	}
}

func TestAnFFmpegThatDiesOrStandsStillLosesNothing(t *testing.T) {
	t.Parallel()
	for role, pattern := range map[string]string{"encoder": "*libx264*", "decoder": "*ivf*"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			program, signal := watchedFFmpeg(t, pattern)
			m := newMeeting(t, cluster.Config{Recorders: 1}, nil, "--ffmpeg", program)
			m.converse()
			ids := m.record("mp4", "hls")
			for _, fault := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
				time.Sleep(3 * time.Second)
				signal(fault)
			}
			time.Sleep(4 * time.Second)
			m.stop(ids...)
			for _, id := range ids {
				m.awaitWhole(id)
			}
		})
	}
}
