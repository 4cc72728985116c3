// Package clustertest starts real clusters for end-to-end tests.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/cluster"
)

// build has the go command link lantern into its own cache, where every test
// package shares it and nothing needs removing. Timing matters to the servers,
// so they never get the race detector.
var build = sync.OnceValues(func() (string, error) {
	var complaints strings.Builder
	cmd := exec.Command("go", "tool", "-n", "github.com/lanternwork/lantern/cmd/lantern")
	cmd.Stderr = &complaints
	path, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("building lantern: %w\n%s", err, &complaints)
	}
	return strings.TrimSpace(string(path)), nil
})

// Binary returns the path of the lantern command, built from this tree.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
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
			t.Logf("the cluster's logs are in %s", c.KeepLogs())
		}
		c.Close()
	})
	return c
}
