// Package clustertest starts real clusters for end-to-end tests.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/cluster"
)

// otherServers names the variable that makes tests start another build, such as one of an
// earlier commit, to show that a test fails there. The tests' own clients stay this tree's.
const otherServers = "TEST_SERVER_BINARY"

// build has the go command link lantern into its own cache, where every test
// package shares it and nothing needs removing.
func build(flags ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command("go", "tool", "-n", "github.com/lanternwork/lantern/cmd/lantern")
	cmd.Stderr = &complaints
	if len(flags) > 0 {
		cmd.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" "+strings.Join(flags, " "))
	}
	path, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("building lantern: %w\n%s", err, &complaints)
	}
	return strings.TrimSpace(string(path)), nil
}

var (
	plain = sync.OnceValues(func() (string, error) { return build() })
	raced = sync.OnceValues(func() (string, error) { return build("-race") })
)

func built(t testing.TB, binary func() (string, error)) string {
	t.Helper()
	path, err := binary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Binary returns the lantern command under test: the one that TEST_SERVER_BINARY names, or else OwnBinary.
func Binary(t testing.TB) string {
	t.Helper()
	if other := os.Getenv(otherServers); other != "" {
		return other
	}
	return OwnBinary(t)
}

// OwnBinary returns the lantern command built from this tree. Timing matters to
// the servers, so it has no race detector even if the test has.
func OwnBinary(t testing.TB) string {
	t.Helper()
	return built(t, plain)
}

// RaceBinary is OwnBinary with the race detector. For the rest of the test, a process exits at its first race.
func RaceBinary(t testing.TB) string {
	t.Helper()
	t.Setenv("GORACE", "halt_on_error=1")
	return built(t, raced)
}

// Start starts a cluster that ends with the test. A process that exits by
// itself fails the test, and a failed test keeps the logs.
func Start(t testing.TB, cfg cluster.Config) *cluster.Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	ctx, cancel := context.WithTimeoutCause(t.Context(), time.Minute, errors.New("waited for a minute"))
	defer cancel()
	c, err := cluster.Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := context.Cause(c.Context()); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Logf("the cluster's logs are in %s", c.KeepLogs())
		}
		c.Close()
	})
	return c
}
