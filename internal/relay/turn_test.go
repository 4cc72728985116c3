package relay

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/turn/v5"
)

func TestAnAllocationGetsOnlySomePermissions(t *testing.T) {
	t.Parallel()
	p := newPool(t, 1).withTURN(t)
	p.start(t, 0)
	client := p.dialTURN(t, turnSecret, time.Hour)
	if _, err := client.Allocate(); err != nil {
		t.Fatal(err)
	}
	granted := 0
	for peer := netip.MustParseAddr("127.1.0.0"); granted < 1000 && client.CreatePermission(&net.UDPAddr{IP: peer.AsSlice(), Port: 1}) == nil; peer = peer.Next() {
		granted++
	}
	if granted != 128 {
		t.Errorf("%d permissions were granted", granted)
	}
}

func TestAnAllocationThatPassesNoCheckEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &allocator{relay: &relay{loops: []*loop{{}}}, ctx: t.Context(), byUser: map[string]int{}}
		conn, _, err := a.AllocatePacketConn(turn.AllocateListenerConfig{UserID: "somebody who was removed"})
		if err != nil {
			t.Fatal(err)
		}
		for _, want := range []bool{false, true} {
			time.Sleep(40 * time.Second)
			if ended := conn.(*allocation).stream.ctx.Err() != nil; ended != want {
				t.Errorf("it has ended: %v, want %v", ended, want)
			}
		}
	})
}

func TestAConnectionStaysForASecondAllocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDoor(t.Context(), new(pipeListener))
		conn, _ := d.Accept()
		d.prove(conn.RemoteAddr())
		for _, again := range []bool{true, false} {
			d.dismiss(conn.RemoteAddr())
			if again {
				d.prove(conn.RemoteAddr())
			}
			time.Sleep(time.Minute)
			if closed(conn.(*visitor).Conn.(*pipe).closed) == again {
				t.Errorf("it has another allocation: %v, and was closed: %v", again, again)
			}
		}
	})
}

func TestAnAllocationOutlastsItsCredentials(t *testing.T) {
	t.Parallel()
	p := newPool(t, 1).withTURN(t)
	p.start(t, 0)
	const lifetime = 6 * time.Second
	client := p.dialTURN(t, turnSecret, lifetime)
	expired := time.After(lifetime + time.Second)
	if _, err := client.Allocate(); err != nil {
		t.Fatal(err)
	}
	if err := client.CreatePermission(net.UDPAddrFromAddrPort(p.media)); err != nil {
		t.Fatal(err)
	}
	<-expired
	if err := client.CreatePermission(net.UDPAddrFromAddrPort(p.media)); err != nil {
		t.Error(err)
	}
}

// A relay cannot tell her from somebody who is about to join, but only people in a room have their credentials renewed.
func TestSomebodyWhoWasRemovedCannotAllocateOnceHerCredentialsLapse(t *testing.T) {
	p := newPool(t, 1).withTURN(t)
	p.start(t, 0)
	o := p.owner(t, 1)
	connect(t, p.turn(t), o)
	o.flow.Close()
	if _, err := p.allocate(t, turnSecret, -time.Second); err == nil {
		t.Error("she has an allocation")
	}
}
