package phone

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// answer is what a phone needs of the server's SDP.
type answer struct {
	ufrag, password string
	fingerprint     []byte
	address         netip.AddrPort
	sections        int
	// ssrcs has the one of each section that plays, by MID.
	ssrcs map[string]uint32
}

func parseAnswer(text string) (a answer, err error) {
	a.ssrcs = map[string]uint32{}
	mid := ""
	for line := range strings.Lines(text) {
		key, value, _ := strings.Cut(strings.TrimSpace(line), ":")
		var problem error
		switch words := strings.Fields(value); {
		case key == "a=mid":
			mid, a.sections = value, a.sections+1
		case key == "a=ice-ufrag":
			a.ufrag = value
		case key == "a=ice-pwd":
			a.password = value
		case key == "a=fingerprint" && len(words) == 2:
			a.fingerprint, problem = hex.DecodeString(strings.ReplaceAll(words[1], ":", ""))
		case key == "a=candidate" && len(words) > 5 && !a.address.IsValid():
			a.address, problem = netip.ParseAddrPort(net.JoinHostPort(words[4], words[5]))
		case key == "a=ssrc" && len(words) > 0 && a.ssrcs[mid] == 0:
			var ssrc uint64
			ssrc, problem = strconv.ParseUint(words[0], 10, 32)
			a.ssrcs[mid] = uint32(ssrc)
		}
		err = errors.Join(err, problem)
	}
	if err != nil || !a.address.IsValid() {
		return a, errors.Join(fmt.Errorf("it cannot use the answer %q", text), err)
	}
	return a, nil
}
