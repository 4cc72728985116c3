package gateway_test

import (
	"crypto/rand"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/lanternwork/lantern/internal/cluster/clustertest"
	"github.com/lanternwork/lantern/internal/sim/standstill"
	"github.com/lanternwork/lantern/proto/signalpb"
	"github.com/lanternwork/lantern/token"
)

// limitFiles starts the gateway again under a limit on open files.
func (l *live) limitFiles(files int) {
	script := clustertest.Script(l.t, l.t.TempDir(), "limited", fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec '%s' \"$@\"\n", files, clustertest.Binary(l.t)))
	g := l.Process("g1")
	g.SetBinary(script)
	must(l.t, g.Kill())
	must(l.t, g.Restart(l.t.Context()))
	must(l.t, g.Ready(l.t.Context()))
}

func TestIdleSocketsKeepNobodyOutAndEndNoCall(t *testing.T) {
	const files = 128
	l := startLive(t, 1)
	l.limitFiles(files)
	ada := l.enter("r", "ada")
	for i := range 2 * files {
		if i < files/4 {
			l.dial()
			continue
		}
		conn, err := net.Dial("tcp", l.Process("g1").Listen.String())
		must(t, err)
		defer func() { _ = conn.Close() }()
	}
	machine := standstill.Watch(t)
	l.enter("r", "bob")
	if got, took := l.readiness(l.Process("g1")), machine.Elapsed(); got != "ok\n" || took > 3*time.Second {
		t.Errorf("a join and a check took %v, and the check got %q", took, got)
	}
	ada.quiet()

	for i := 2; i < files/2; i++ {
		l.enter(fmt.Sprint("room", i), fmt.Sprint("guest", i))
	}
	if got := l.readiness(l.Process("g1")); !strings.Contains(got, "open files") {
		t.Errorf("a full gateway's check got %q", got)
	}
	if _, _, err := websocket.Dial(t.Context(), l.url+"/v1/signal", nil); err == nil { //nolint:bodyclose // The library closes it.
		t.Error("a full gateway took another client")
	}
	ada.quiet()
	_ = ada.ws.CloseNow()
	eventually(t, func() bool { return l.readiness(l.Process("g1")) == "ok\n" })
}

func TestResumesThatFailWithASoundTicketKeepNobodyOut(t *testing.T) {
	const files = 128
	l := startLive(t, 1)
	l.limitFiles(files)
	ada := l.enter("r", "ada")
	for range files {
		// It reads the answer, and not the Close frame after it.
		stranger := ada.resume(l.url, func(m *signalpb.Resume) { m.Secret = []byte(rand.Text() + "secret") })
		if m, err := stranger.receive(); m.GetClosed().GetCode() != signalpb.Error_CODE_GONE {
			t.Fatalf("got %v (%v)", m, err)
		}
	}
	l.enter("r", "bob")
}

func TestOneRoomsPeopleCannotFillAGateway(t *testing.T) {
	const files = 128
	l := startLive(t, 1)
	l.limitFiles(files)
	l.enter("r", "host")
	admitted := 1
	for i := range files / 2 {
		c := l.dial()
		c.join(l.sign(token.Claims{Room: "r", Identity: fmt.Sprint("guest", i)}), i >= files*7/16)
		if m := c.next(); m.GetAttached() != nil {
			admitted++
		} else if !strings.Contains(m.GetClosed().GetMessage(), "its share") {
			t.Fatalf("got %v", m)
		}
	}
	if admitted < files*3/8 {
		t.Errorf("only %d got in", admitted)
	}
	l.enter("another", "ada")

	c := l.dial()
	c.probe(l.sign(token.Claims{Room: "r", Identity: "latecomer"}))
	c.advised()
}
