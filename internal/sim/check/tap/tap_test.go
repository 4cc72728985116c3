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

// The first epoch has moved a slot from SSRC 4 to 6, which only a route in the media has named.
func TestOnlyAnOfferOfAHigherSSRCIsSetApartOnALeftOne(t *testing.T) {
	type packet struct {
		sequence, track byte
		route           *signalpb.Route
		numbered        bool
	}
	asking := func(ssrcs ...uint32) *signalpb.Route {
		return &signalpb.Route{Ssrcs: ssrcs, Confirm: true, Succession: []byte("proof")}
	}
	offer := packet{sequence: 9, route: asking(8)}
	for name, c := range map[string]struct {
		then  []packet
		slot  int
		offer bool
	}{
		"an offer":                      {then: []packet{offer}, offer: true},
		"media":                         {then: []packet{{sequence: 9, track: 1, route: asking(8)}}},
		"media behind an offer":         {then: []packet{offer, {sequence: 10, track: 1}}},
		"an offer with a lower index":   {then: []packet{{sequence: 4, route: asking(8)}}},
		"an offer of the client's SSRC": {then: []packet{{sequence: 9, route: asking(6)}}},
		"a numbered offer":              {then: []packet{{sequence: 9, route: asking(8), numbered: true}}},
		"an offer on a tile":            {then: []packet{{sequence: 9, route: asking(20, 22, 24, 8)}}, slot: 3},
		"a route that asks for nothing": {then: []packet{{sequence: 9, route: &signalpb.Route{Ssrcs: []uint32{8}, Succession: []byte("proof")}}}},
		"a route after a drain":         {then: []packet{{sequence: 9, route: &signalpb.Route{Ssrcs: []uint32{8}, Confirm: true}}}},
	} {
		var tap Tap
		key, salt := make([]byte, 16), make([]byte, 12)
		sealer, err := srtp.CreateContext(key, salt, srtp.ProtectionProfileAeadAes128Gcm)
		if err != nil || tap.AddKey(key, salt) != nil {
			t.Fatal(err)
		}
		send := func(epoch, ssrc byte, p packet) {
			plain := []byte{0x82, 111, 0, p.sequence, 0, 0, 0, 0, 0, 0, 0, ssrc, 0, 0, 0, epoch, 0, 0, 0, p.track}
			if p.numbered {
				plain = append(plain, 0xbe, 0xde, 0, 1, 0x31, 0, 0, 0)
				plain[0] = 0x92
			}
			plain, _ = proto.MarshalOptions{}.MarshalAppend(plain, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: p.route}})
			sealed, err := sealer.EncryptRTP(nil, plain, nil)
			if _, ok := tap.Inspect(sealed, 0, new(Scratch)); err != nil || !ok {
				t.Fatalf("the packet fits no key: %v", err)
			}
		}
		before := []uint32{20, 22, 24}[:c.slot:c.slot]
		tap.AddRoute(append(before, 4))
		send(1, 4, packet{sequence: 5, route: &signalpb.Route{Ssrcs: append(before, 6)}})
		send(1, 6, packet{track: 1})
		for _, p := range c.then {
			send(2, 4, p)
		}
		if found := tap.Regressions(); len(found) != 1 || found[0].Offer != c.offer {
			t.Errorf("after %s on the SSRC that was left, the regressions are %+v", name, found)
		}
	}
}
