package owner

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
)

// leastListed is the shortest list of recipients that is worth keeping.
const leastListed = 16

// sentLists has the lists of recipients that a gateway keeps for a subscription. A small event would
// otherwise cross the link with 9 KB of numbers, and one commit of a large room could fill that.
type sentLists struct {
	// keeper is the gateway's number for the subscription, or 0 if it keeps no lists.
	keeper uint64
	lists  [4][]uint64
	// next is the list to be replaced.
	next int
}

// keepAt takes the subscription that a session has come from. A gateway begins one only when all sessions of the last are over.
func (l *sentLists) keepAt(keeper uint64) {
	if keeper > l.keeper {
		*l = sentLists{keeper: keeper}
	}
}

// address makes a delivery one for some sessions. The gateway must then be sent it.
func (l *sentLists) address(m *clusterpb.FromWorker, numbers []uint64) {
	m.Sessions = numbers
	if l.keeper == 0 || len(numbers) < leastListed {
		return
	}
	list := slices.IndexFunc(l.lists[:], func(sent []uint64) bool { return slices.Equal(sent, numbers) })
	if list >= 0 {
		m.Sessions = nil
	} else {
		list, l.next = l.next, (l.next+1)%len(l.lists)
		l.lists[list] = append(l.lists[list][:0], numbers...)
	}
	d := m.GetDelivery()
	d.Subscription, d.List, d.Listed = l.keeper, uint32(list), uint32(len(numbers))
}

// sendToList sends a delivery to some sessions of a subscription, and leaves it with no recipients.
func (a *audience) sendToList(sub *subscription, numbers []uint64, m *clusterpb.FromWorker, wait time.Duration) {
	if len(numbers) == 0 {
		return
	}
	sub.lists.address(m, numbers)
	sub.gateway.conn.SendFor(a.name, m, wait)
	d := m.GetDelivery()
	m.Sessions, d.Subscription, d.List, d.Listed = nil, 0, 0, 0
}
