package plane

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"

	"github.com/lanternwork/lantern/internal/media/ice"
)

func TestAStandbyPassesAClientsDatagramsOn(t *testing.T) {
	w := orPanic(startLoops(t, slowMotion, "127.0.0.1:0"))
	owner := orPanic(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	client := orPanic(net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(w.Addresses()[0]))))
	defer func() { _, _ = owner.Close(), client.Close() }()
	w.StandBy("room", true, 1, []string{owner.LocalAddr().String()})
	read := func(conn *net.UDPConn) ([]byte, netip.AddrPort) {
		t.Helper()
		buffer := make([]byte, 1500)
		_ = conn.SetReadDeadline(time.Now().Add(time.Minute))
		size, from, err := conn.ReadFromUDPAddrPort(buffer)
		if err != nil {
			t.Fatal(err)
		}
		return buffer[:size], from
	}

	ufrag := ice.NewID("room", 1, "ada", 0, nil).Ufrag(1)
	worker, own := ice.Credentials{Ufrag: ufrag, Password: ice.Passwords(testKeys{}, ufrag)[0]}, ice.Credentials{Ufrag: "lantern", Password: "0123456789abcdefghijklmn"}
	check := func(username, password string, attribute stun.Setter) []byte {
		m := stun.MustBuild(stun.BindingRequest, stun.TransactionID, stun.NewUsername(username+":"+own.Ufrag), attribute, stun.NewShortTermIntegrity(password))
		orPanic(client.Write(m.Raw))
		return m.Raw
	}
	detour := stun.RawAttribute{Type: ice.AttrDetour, Value: binary.BigEndian.AppendUint64(nil, 1)}
	check(ufrag, worker.Password, detour) // She has no pair yet.
	check(ice.ControlledUfrag(worker, own, ice.Suffix{Generation: 1}), worker.Password, stun.RawAttribute{Type: stun.AttrICEControlled, Value: make([]byte, 8)})
	for m := (&stun.Message{}); m.Type != stun.BindingRequest; {
		m.Raw, _ = read(client)
		if m.Decode() == nil && m.Type == stun.BindingRequest {
			orPanic(client.Write(stun.MustBuild(m, stun.BindingSuccess, stun.NewShortTermIntegrity(own.Password)).Raw))
		}
	}
	check(ufrag, "wrong", detour)
	asked, media := check(ufrag, worker.Password, detour), []byte("\x80 is how media begins")
	orPanic(client.Write(media))
	for _, want := range [][]byte{asked, media} {
		got, from := read(owner)
		if !bytes.Equal(got, want) {
			t.Fatalf("the owner got %q, want %q", got, want)
		}
		orPanic(owner.WriteToUDPAddrPort(media, from))
		for got = nil; !bytes.Equal(got, media); {
			got, _ = read(client)
		}
	}
}
