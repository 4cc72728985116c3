package rtc

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/proto/livekitpb"
)

func TestAClientThatIsStillConnectingIsGivenTheNextOwnersAddress(t *testing.T) {
	for sdk, wantsResume := range map[string]bool{"node": false, "js": true} {
		b := newBench(t)
		b.hello.Client.Sdk = int32(slices.Index(sdks, sdk))
		b.up.keyed, b.up.endpoint.UDP = false, []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:1")}
		b.roomSays(`epoch:2 attached{attachment:2 participant:3 room:"r" route{ice_ufrag:"v" addresses:"192.0.2.2:2"}}`)
		told := b.told()
		redirected := slices.ContainsFunc(told, func(m *livekitpb.ToClient) bool { return strings.Contains(m.GetCandidate().GetInit(), " 192.0.2.2 2 ") })
		askedToResume := slices.ContainsFunc(told, func(m *livekitpb.ToClient) bool { return m.GetLeave() != nil })
		if !redirected || askedToResume != wantsResume {
			t.Errorf("%s is told %v", sdk, told)
		}
	}
}
