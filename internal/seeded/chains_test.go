package seeded

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (s *deskSession) submitInChain(chain uint64, topic string, size int) {
	s.counter++
	request := &signalpb.Request{Counter: s.counter, Chain: chain, Change: messageOf(size)}
	request.Change.GetMessage().Topic = topic
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Request{Request: request}})
}

func TestAChainEndsAtARequestThatAGatewayHasRefused(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		ada.submitInChain(1, "a", 1)
		ada.submitInChain(1, "b", 1)
		ada.counter++
		ada.submitInChain(1, "d", 1)
		ada.submitInChain(5, "c", 1)
		ada.submitInChain(5, "d", 1)
		d.w.Run(time.Second)
		expect(t, "her messages", strings.Join(ada.heard(), ""), "abcd")
	})
}

func TestAChainEndsAtARequestThatIsOverTheRoomsRate(t *testing.T) {
	atDesk(t, func(d *desk) {
		const large = 16_000
		ada := d.join(d.admission("ada"))
		for range 2 * owner.RoomBurst / large {
			ada.submitInChain(1, "L", large)
			ada.submitInChain(1, "s", 1)
			d.w.Run(10 * ms)
		}
		heard := strings.Join(ada.heard(), "")
		expect(t, "some are refused", len(heard) < int(ada.counter), true)
		expect(t, "a small one has overtaken a large one", strings.Contains(heard, "ss"), false)
	})
}
