// Package clustertest starts real clusters for end-to-end tests.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

// otherServers names the variable that makes tests start another build, such as one of an
// earlier commit, to show that a test fails there. The tests' own clients stay this tree's.
const otherServers = "TEST_SERVER_BINARY"

const command = "github.com/lanternwork/lantern/cmd/lantern"

// build has the go command link lantern into its own cache, where every test
// package shares it and nothing needs removing.
var build = sync.OnceValues(func() (string, error) {
	var complaints strings.Builder
	cmd := exec.Command("go", "tool", "-n", command)
	cmd.Stderr = &complaints
	path, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("building lantern: %w\n%s", err, &complaints)
	}
	return strings.TrimSpace(string(path)), nil
})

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
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// RaceBinary is OwnBinary with the race detector. For the rest of the test, a process exits at its first race.
func RaceBinary(t testing.TB) string {
	t.Helper()
	t.Setenv("GORACE", "halt_on_error=1")
	path := filepath.Join(t.TempDir(), "lantern")
	// go tool would silently ignore -race.
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-race", "-o", path, command).CombinedOutput(); err != nil {
		t.Fatalf("building lantern: %v\n%s", err, output)
	}
	return path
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
			fmt.Fprintln(t.Output(), "the cluster's logs are in", c.KeepLogs())
		}
		c.Close()
	})
	return c
}
