package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// versionOf returns the cluster version of the build that sent a hello. Until version 4 only workers
// stated theirs, so the others are known by what their releases began to send. A tool of version 2 passes for version 3.
func versionOf(hello *clusterpb.Hello) uint32 {
	switch {
	case hello.GetVersion() != 0:
		return hello.GetVersion()
	case !hello.GetAsks() && hello.GetNode() == "":
		return 1
	case hello.GetGateway() != "" && !strings.Contains(hello.GetGateway(), "/"): // Version 3 added a random suffix to the name.
		return 2
	}
	return 3
}

// senderOf names the process that sent a hello.
func senderOf(hello *clusterpb.Hello) string {
	switch {
	case hello.GetWorker() != nil:
		return "worker " + hello.GetWorker().GetName()
	case hello.GetGateway() != "":
		name, _, _ := strings.Cut(hello.GetGateway(), "/") // The rest tells apart two of one name.
		return "gateway " + name
	case hello.GetNode() != "":
		return "store node " + hello.GetNode()
	}
	return "this program"
}

// checkVersion refuses a process that is older than the version which the shard has committed.
func checkVersion(committed uint32, hello *clusterpb.Hello) error {
	if own := versionOf(hello); own < committed {
		return unfitError{fmt.Errorf("%s is too old for this cluster: its build (%s) has version %d, and the cluster has version %d; replace it with a build as new as the store's",
			senderOf(hello), cmp.Or(hello.GetBuild(), "unknown"), own, committed)}
	}
	return nil
}

// olderServers names the servers that keep the shard from committing this build's version. Every server links to every
// node. A member that has no link counts too, since it could not read the log if it came back with the older build.
func (l *leader) olderServers() (older []string) {
	if l.table.Header().Upgraded() {
		return nil
	}
	linked := map[string]bool{l.cfg.Member.Name: true}
	for _, hello := range l.links.peers.hellos() {
		linked[hello.GetNode()] = true
		isServer := hello.GetWorker() != nil || hello.GetGateway() != "" || hello.GetNode() != ""
		if isServer && versionOf(hello) < version.Current {
			older = append(older, senderOf(hello))
		}
	}
	for _, node := range l.member.Nodes() {
		if !linked[node.Name] {
			older = append(older, "store node "+node.Name+" (it does not answer)")
		}
	}
	slices.Sort(older)
	return slices.Compact(older)
}
