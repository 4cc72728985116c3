// Package virtualtime runs tests of whole store nodes under testing/synctest.
//
// Time then passes only while every goroutine waits. So a busy machine causes no election,
// silences no worker and adds nothing to a wait, and a test may assert who leads and how soon.
// The nodes must be on a memnet.Network, and nothing may wait for a sync.Mutex whose holder sleeps.
package virtualtime

import (
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// Test is synctest.Test at a date from which eras count. Its end waits for idle connections to lapse.
//
// It runs the test again in a process with one thread. Under the race detector, Go 1.26 crashes
// if two threads each run an expired timer of one bubble at the same moment.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if runtime.GOMAXPROCS(0) > 1 {
		runOnOneThread(t)
		return
	}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)))
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

func runOnOneThread(t *testing.T) {
	t.Helper()
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", only, "-test.v", "-test.timeout", "5m")
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GORACE=atexit_sleep_ms=0")
	if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("%v\n%s", err, output)
	}
}
