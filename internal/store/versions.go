package store

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/store/member"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// versionOf returns the cluster version of the build that sent a hello. Gateways, store nodes and tools of version 3 state none.
func versionOf(hello *clusterpb.Hello) uint32 { return cmp.Or(hello.GetVersion(), 3) }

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
	if versionOf(hello) < committed {
		return tooOld(committed, hello)
	}
	return nil
}

func tooOld(committed uint32, hello *clusterpb.Hello) error {
	return unfitError{fmt.Errorf("%s is too old for this cluster, which has version %d: replace its build (%s) with one as new as the store's",
		senderOf(hello), committed, cmp.Or(hello.GetBuild(), "unknown"))}
}

func isWorkerOrGateway(hello *clusterpb.Hello) bool {
	return hello.GetWorker() != nil || hello.GetGateway() != ""
}

func isOlderServer(hello *clusterpb.Hello) bool {
	isServer := isWorkerOrGateway(hello) || hello.GetNode() != ""
	return isServer && versionOf(hello) < version.Current
}

// foundingVersion returns the version at which a shard begins on empty disks, by the operator's word and the processes that wait for it.
// One that is founded again during an upgrade must serve the older build too, and leave the rollback open.
func (ps *peers) foundingVersion(given uint32) uint32 {
	if given == version.Previous || slices.ContainsFunc(ps.live(), func(p *peer) bool { return isOlderServer(p.Hello) || p.upgrading.Load() }) {
		return version.Previous
	}
	return version.Current
}

// olderServers names the servers that keep the shard from committing this build's version. Every server links to every
// node. A member that has no link counts too, since it could not read the log if it came back with the older build.
func (l *leader) olderServers() []string {
	if l.table.Header().Upgraded() {
		return nil
	}
	return nameOlder(l.cfg.Member.Name, l.links.peers.hellos(), l.member.Nodes())
}

func nameOlder(self string, hellos []*clusterpb.Hello, members []member.Node) (older []string) {
	linked := map[string]bool{self: true}
	for _, hello := range hellos {
		linked[hello.GetNode()] = true
		isMember := slices.ContainsFunc(members, func(node member.Node) bool { return node.Name == hello.GetNode() })
		switch {
		case !isOlderServer(hello):
		case isWorkerOrGateway(hello) || isMember:
			older = append(older, senderOf(hello))
		default:
			older = append(older, "the unlisted "+senderOf(hello))
		}
	}
	for _, node := range members {
		if !linked[node.Name] {
			older = append(older, "store node "+node.Name+" (it does not answer: start it with the new build, or replace it)")
		}
	}
	slices.Sort(older)
	return slices.Compact(older)
}
