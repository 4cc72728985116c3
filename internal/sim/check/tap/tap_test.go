package tap

import (
	"testing"

	"github.com/pion/srtp/v3"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestWhatFollowsAPacketOfTheFirstEpoch(t *testing.T) {
	key, salt := make([]byte, 16), make([]byte, 12)
	sealer, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
	if err != nil {
		t.Fatal(err)
	}
	packet := func(epoch, ssrc, sequence byte) []byte {
		sealed, err := sealer.EncryptRTP(nil, []byte{0x81, 96, 0, sequence, 0, 0, 0, 0, 0, 0, 0, ssrc, 0, 0, 0, epoch, 'x'}, nil)
		if err != nil {
			t.Fatal(err)
		}
		return sealed
	}
	first := packet(1, 4, 5)
	for _, c := range []struct {
		name                       string
		then                       [][]byte
		repeats, reused, regressed bool
	}{
		{name: "the next index", then: [][]byte{packet(2, 4, 6)}},
		{name: "a higher SSRC", then: [][]byte{packet(2, 6, 0)}},
		{name: "the same packet", then: [][]byte{first}, reused: true},
		{name: "the same packet, where the network repeats", then: [][]byte{first}, repeats: true},
		{name: "the same index", then: [][]byte{packet(2, 4, 5)}, repeats: true, reused: true, regressed: true},
		{name: "a lower index", then: [][]byte{packet(2, 4, 4)}, regressed: true},
		{name: "a lower index, after a higher one", then: [][]byte{packet(2, 4, 9), packet(2, 4, 4)}, regressed: true},
		{name: "a lower SSRC", then: [][]byte{packet(2, 2, 9)}, regressed: true},
		{name: "a zombie that catches up", then: [][]byte{packet(2, 4, 7), packet(1, 4, 8)}, regressed: true},
	} {
		tap, reused := Tap{NetworkRepeats: c.repeats}, false
		if err := tap.AddKey(key, salt); err != nil {
			t.Fatal(err)
		}
		for _, d := range append([][]byte{first}, c.then...) {
			p, ok := tap.Inspect(d, 0, new(Scratch))
			if !ok || string(p.Payload) != "x" {
				t.Fatalf("%s: got %+v, %v", c.name, p, ok)
			}
			reused = reused || p.Reused != nil
		}
		for _, ssrc := range []uint32{2, 4, 6} {
			tap.AddRoute([]uint32{ssrc})
		}
		if found := tap.Regressions(); reused != c.reused || (len(found) > 0) != c.regressed {
			t.Errorf("%s: reused %v, regressions %v", c.name, reused, found)
		}
	}
}

func TestAnSSRCThatWasNamedOnlyInTheMediaBelongsToItsSlot(t *testing.T) {
	route, err := proto.Marshal(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: &signalpb.Route{Ssrcs: []uint32{6}}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		name            string
		track, sequence byte
		regressed       bool
	}{
		{name: "media", track: 1, sequence: 9, regressed: true},
		{name: "a route", sequence: 9},
		{name: "a route with a lower index", sequence: 4, regressed: true},
	} {
		var tap Tap
		key, salt := make([]byte, 16), make([]byte, 12)
		sealer, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
		if err != nil || tap.AddKey(key, salt) != nil {
			t.Fatal(err)
		}
		send := func(epoch, ssrc, sequence, track byte) {
			sealed, err := sealer.EncryptRTP(nil, append([]byte{0x82, 111, 0, sequence, 0, 0, 0, 0, 0, 0, 0, ssrc, 0, 0, 0, epoch, 0, 0, 0, track}, route...), nil)
			if _, ok := tap.Inspect(sealed, 0, new(Scratch)); err != nil || !ok {
				t.Fatalf("the packet fits no key: %v", err)
			}
		}
		tap.AddRoute([]uint32{4})
		send(1, 4, 5, 0)
		send(1, 6, 0, 1)
		send(2, 4, c.sequence, c.track)
		if found := tap.Regressions(); (len(found) > 0) != c.regressed {
			t.Errorf("after %s on the SSRC that was left, the regressions are %v", c.name, found)
		}
	}
}
