package rtc

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/token"
)

type rotatedSealer struct{ plainSealer }

func (rotatedSealer) SealingKeyID() string { return "next" }

// The old key may be retired at once, and she could then resume nowhere.
func TestAClientIsGivenATokenAsSoonAsAKeyIsRotated(t *testing.T) {
	next := token.Key{ID: "next", Secret: []byte(strings.Repeat("n", 32))}
	for key, rotate := range map[string]func(*Server){
		"signing": func(s *Server) { s.Keys = func() []token.Key { return []token.Key{next} } },
		"sealing": func(s *Server) { s.Sealer = rotatedSealer{} },
	} {
		b := newBench(t)
		b.server = newTestServer()
		renewedAtTick := func() bool {
			b.news.tick()
			b.news.flush()
			return slices.ContainsFunc(b.socket.sent(), func(encoded []byte) bool {
				var m livekitpb.ToClient
				return proto.Unmarshal(encoded, &m) == nil && m.GetToken() != ""
			})
		}
		if !renewedAtTick() || renewedAtTick() {
			t.Fatal("she must get one token, and then none while nothing changes")
		}
		rotate(b.server)
		if !renewedAtTick() || renewedAtTick() {
			t.Errorf("she must get one token after the %s key has changed", key)
		}
	}
}
