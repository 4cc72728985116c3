package client

import (
	"encoding/binary"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// followPosted takes a message that an owner has sent in the media, since the client has no signalling.
func (t *transport) followPosted(payload []byte, now time.Duration) {
	var m signalpb.ServerMessage
	// With signalling, it may be older than the last route that came that way.
	if t.c.signal.served() || proto.Unmarshal(payload, &m) != nil || m.GetRoute() == nil || m.Epoch < t.ice.epoch {
		return
	}
	route := m.GetRoute()
	t.follow(m.Epoch, route, len(route.Succession) == 0, now)
	if route.Confirm {
		t.ice.unconfirmed, _ = binary.Append(nil, binary.BigEndian, route.Ssrcs) // It fails only for other types.
		t.ice.check(now)
	}
}
