package gateway

import (
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/slice"
)

const (
	// A sender may open helloRate connections a second, after helloBurst. Others wait, and ask again after helloPause.
	helloRate, helloBurst = 10, 50
	helloPause            = time.Second / helloRate
	// maxConnections is twice what a room's owner keeps of one participant, since those that it closes linger.
	maxConnections = 8
	// senderMemory is long enough for all of a sender's allowances to fill again.
	senderMemory = 10 * time.Second
)

// sender is whoever is behind some connections. They share her limits, so a new one brings no new allowance.
type sender struct {
	limits
	hellos *rate.Limiter

	// The lock of all senders guards the rest. clients has the oldest first.
	clients []*client
	// secret is that of her last join that got in here, by which her resumes find her.
	secret senderKey
	left   time.Time
}

// senderKey has either the identity of a token, or a secret.
type senderKey struct {
	room, identity, secret string
	// expired keeps whoever has found an old token from using up its identity's allowance.
	expired bool
}

// senders holds those who have a connection, or lately had one. Its zero value is ready.
type senders struct {
	mu    sync.Mutex
	known map[senderKey]*sender
}

// admit counts a connection as its sender's, and returns how long its first message must wait.
func (ss *senders) admit(c *client, room string, hello session.Hello) (pause time.Duration) {
	if c.sender == nil {
		if surplus := ss.add(c, room, hello); surplus != nil {
			connectionsShed.Inc()
			surplus.Abandon() // That frees its output, which may hold a copy of a large roster.
		}
	}
	if !c.sender.hellos.Allow() {
		return helloPause
	}
	return 0
}

// allow counts a session that has no connection, and reports whether its sender may open one now.
func (ss *senders) allow(c *client, room string, hello session.Hello) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.find(room, hello)
	c.sender, s.left = s, time.Now()
	return s.hellos.Allow()
}

// find is called with the lock held.
func (ss *senders) find(room string, hello session.Hello) *sender {
	key := senderKey{room: room, secret: string(hello.Secret)}
	if hello.Admission != nil && hello.Unverified == nil {
		key = senderKey{room: room, identity: hello.Admission.GetParticipant().GetIdentity(), expired: hello.Expired}
	}
	s := ss.known[key]
	if s == nil {
		s = &sender{limits: newLimits(), hellos: rate.NewLimiter(helloRate, helloBurst)}
	}
	if ss.known == nil {
		ss.known = map[senderKey]*sender{}
	}
	ss.known[key] = s
	return s
}

// add returns the sender's connection that must go, if any.
func (ss *senders) add(c *client, room string, hello session.Hello) (surplus *client) {
	if hello.Admission != nil {
		c.joinSecret = senderKey{room: room, secret: string(hello.Secret)}
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.find(room, hello)
	if len(s.clients) == maxConnections {
		surplus = s.leastNeeded()
	}
	c.sender, s.clients = s, append(slice.Without(s.clients, surplus), c)
	return surplus
}

// attached makes a join's secret its sender's. That of a join which is refused must not displace the one that she can resume with.
func (ss *senders) attached(c *client) {
	if c.joinSecret == (senderKey{}) {
		return
	}
	ss.mu.Lock()
	defer ss.mu.Unlock()
	delete(ss.known, c.sender.secret)
	c.sender.secret, ss.known[c.joinSecret] = c.joinSecret, c.sender
}

// leastNeeded returns the oldest connection that is closing, or else that is not attached, or else the oldest.
func (s *sender) leastNeeded() *client {
	i := slices.IndexFunc(s.clients, (*client).Ending)
	if i < 0 {
		i = slices.IndexFunc(s.clients, func(c *client) bool { return c.participant.Load() == 0 })
	}
	return s.clients[max(i, 0)]
}

// remove takes a connection that has closed.
func (ss *senders) remove(c *client) {
	if s := c.sender; s != nil {
		ss.mu.Lock()
		defer ss.mu.Unlock()
		s.clients, s.left = slice.Without(s.clients, c), time.Now()
	}
}

// forget drops those who have been gone for senderMemory.
func (ss *senders) forget(now time.Time) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	maps.DeleteFunc(ss.known, func(_ senderKey, s *sender) bool { return len(s.clients) == 0 && now.Sub(s.left) > senderMemory })
}
