package owner

import (
	"strings"
	"testing"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

func TestOnlyTheLastDatagramsThatSheMayLackAreRepeated(t *testing.T) {
	var p progress
	repeatedAfter := func(datagrams string, acknowledged, sent uint64) (all string) {
		for _, letter := range []byte(datagrams) {
			p.note(&clusterpb.Dtls{Kind: &clusterpb.Dtls_Datagram{Datagram: []byte{letter}}, AcknowledgedThrough: acknowledged, SentThrough: sent}, 0)
		}
		p.repeat(func(datagram []byte) { all += string(datagram) })
		return all
	}
	many := strings.Repeat("x", maxRecent)
	if got := []string{repeatedAfter("ab", 4, 5), repeatedAfter(many, 4, 6), repeatedAfter("c", 6, 6)}; got[0] != "ab" || got[1] != many || got[2] != "" {
		t.Errorf("the owner repeats %q", got)
	}
}
