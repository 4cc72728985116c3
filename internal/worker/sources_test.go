package worker

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

func TestMediaLeavesFromALoneAdvertisedAddressOfTheMachine(t *testing.T) {
	for advertised, want := range map[string]string{
		"127.0.0.1":              "[127.0.0.1]",
		"127.0.0.1 2001:db8::10": "[127.0.0.1]",
		"203.0.113.10":           "[]",
		"203.0.113.10 127.0.0.1": "[]",
	} {
		var ips []netip.Addr
		for ip := range strings.FieldsSeq(advertised) {
			ips = append(ips, netip.MustParseAddr(ip))
		}
		if got, err := mediaSources(ips); err != nil || fmt.Sprint(got) != want {
			t.Errorf("%s: got %v, %v", advertised, got, err)
		}
	}
}
