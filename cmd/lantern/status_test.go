package main

import (
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/credentials"
)

func TestStatusListsTheNodesOfAShardWithoutAQuorum(t *testing.T) {
	d := newDrill(t)
	for _, node := range d.cluster.Processes(cluster.Store)[1:] {
		d.must(node.Kill())
	}
	d.eventually("status names the nodes that are down", func() bool {
		gateway := d.cluster.Processes(cluster.Gateway)[0].URL()
		output, err := d.cluster.Command("status", "--gateway", gateway, "--credentials", d.cluster.Credentials(credentials.Admin)).CombinedOutput()
		return err != nil && strings.Contains(string(output), "s1, s2 (unreachable), s3 (unreachable)")
	})
}
