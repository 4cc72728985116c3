//go:build faults

package livekit

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
)

const fileSize = 5_000_000

// sendsFile does something once the file is under way, and returns how long that took to arrive.
func (g *guest) sendsFile(to *guest, meanwhile func()) time.Duration {
	g.Helper()
	from := g.do("file", fileSize)
	g.sees(from, 1, "sending")
	meanwhile()
	to.sees(from, 1, "file")
	came := to.since(from, "file")[0]
	if came.text != fmt.Sprint(g.identity, " ", fileSize, " whole") {
		g.Fatalf("the file has come as %q", came.text)
	}
	return came.at.Sub(g.since(from, "sending")[0].at)
}

// TestMeasureAFile prints how long a file takes, with no fault and with one of each process that it passes.
func TestMeasureAFile(t *testing.T) {
	measuring(t)
	for _, roles := range [][]cluster.Role{nil, {cluster.Worker}, {cluster.Gateway}} {
		for range *rounds {
			t.Run(fmt.Sprint("killed ", roles), func(t *testing.T) {
				s := newStudio(t, relayed)
				ada := s.inviteByProxy(node)
				bob := s.start(node, s.proxy(), s.token(s.key(), "bob"), "bob")
				s.flows(bob)
				var serving []*cluster.Process
				for _, role := range roles {
					serving = append(serving, s.serving(role))
				}
				took := ada.sendsFile(bob, func() {
					time.Sleep(300 * time.Millisecond)
					for _, p := range serving {
						s.check(p.Kill())
					}
				})
				fmt.Printf("%s took %v\n", t.Name(), took)
			})
		}
	}
}

// TestMeasureAFileAgainstLiveKit sends it through LiveKit's own server and through lantern, in turns. It needs livekit-server and redis-server on the PATH.
func TestMeasureAFileAgainstLiveKit(t *testing.T) {
	measuring(t)
	for round := range *rounds {
		for _, system := range []system{{"livekit", liveKit(syscall.SIGKILL)}, {"lantern", lantern(kill)}} {
			t.Run(fmt.Sprint(round, "/", system.name), func(tt *testing.T) {
				t := trial{tt}
				url, key, _ := system.start(t)
				ada, bob := t.start(node, url, t.token(key, "ada"), "ada"), t.start(node, url, t.token(key, "bob"), "bob")
				ada.receives("bob")
				bob.receives("ada")
				fmt.Printf("%s took %v\n", t.Name(), ada.sendsFile(bob, func() {}))
			})
		}
	}
}
