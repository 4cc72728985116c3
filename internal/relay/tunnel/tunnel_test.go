package tunnel

import (
	"bytes"
	"net/netip"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func FuzzParse(f *testing.F) {
	for _, client := range []Client{{netip.MustParseAddrPort("192.0.2.1:9"), false}, {netip.MustParseAddrPort("[2001:db8::1]:9"), true}} {
		sent := Header{7, client}
		datagram := append(sent.Append(nil), "packet"...)
		if got, packet, ok := Parse(datagram); !ok || got != sent || string(packet) != "packet" {
			f.Errorf("%v came back as %v and %q", sent, got, packet)
		}
		f.Add(datagram)
	}
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if h, packet, ok := Parse(datagram); ok && !bytes.Equal(append(h.Append(nil), packet...), datagram) {
			t.Errorf("%v does not encode as it came", h)
		}
	})
}

func FuzzOpen(f *testing.F) {
	key, sent := NewKey([]byte("secret")), &clusterpb.Announcement{Flows: []*clusterpb.Flow{{Passwords: []string{"password"}, Epoch: 3}}}
	sealed := key.Seal(sent)
	if !proto.Equal(key.Open(sealed), sent) || NewKey([]byte("other")).Open(sealed) != nil || bytes.Contains(sealed, []byte("password")) {
		f.Error("an announcement must open under its own key, and no other")
	}
	for i := range sealed {
		altered := bytes.Clone(sealed)
		altered[i] ^= 1
		if key.Open(altered) != nil || key.Open(sealed[:i]) != nil {
			f.Errorf("an announcement opened that was altered or cut at byte %d", i)
		}
	}
	f.Add(sealed)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if got := key.Open(datagram); got != nil && !proto.Equal(got, sent) {
			t.Errorf("a forgery opened as %v", got)
		}
	})
}
