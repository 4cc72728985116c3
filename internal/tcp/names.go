package tcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupLimit lets the resolver get past dead name servers, at 5 s each, for every search domain.
	lookupLimit = 2 * time.Minute
	// freshWithin is how long a look-up is waited for when an earlier one has addresses.
	freshWithin = 50 * time.Millisecond
	// maxNames is several times a large fleet.
	maxNames = 4096
)

type lookupFunc func(ctx context.Context, network, host string) ([]netip.Addr, error)

// names looks a host up for every dial, and falls back on its last addresses if that is slow or fails.
type names struct {
	lookUp lookupFunc

	mu     sync.Mutex
	latest map[string]*lookup
}

type lookup struct {
	began   time.Time
	earlier []netip.Addr
	// Once done is closed there are addresses, or else an error.
	done chan struct{}
	ips  []netip.Addr
	err  error
}

func newNames(lookUp lookupFunc) *names { return &names{lookUp: lookUp, latest: map[string]*lookup{}} }

func (n *names) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	l := n.join(host)
	var late <-chan time.Time
	if len(l.earlier) > 0 {
		late = time.After(freshWithin - time.Since(l.began))
	}
	select {
	case <-l.done:
		return l.ips, l.err
	case <-late:
		return l.earlier, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("lookup %s: %w", host, ctx.Err())
	}
}

// join returns the look-up that is under way for a host, or else starts one.
func (n *names) join(host string) *lookup {
	n.mu.Lock()
	defer n.mu.Unlock()
	l := &lookup{began: time.Now(), done: make(chan struct{})}
	if last := n.latest[host]; last != nil {
		select {
		case <-last.done:
			l.earlier = last.ips
		default:
			return last
		}
	}
	for other := range n.latest {
		if len(n.latest) < maxNames {
			break
		}
		delete(n.latest, other)
	}
	n.latest[host] = l
	go l.run(n.lookUp, host)
	return l
}

func (l *lookup) run(lookUp lookupFunc, host string) {
	defer close(l.done)
	ctx, cancel := context.WithTimeout(context.Background(), lookupLimit)
	defer cancel()
	l.ips, l.err = lookUp(ctx, "ip", host)
	if failure, ok := errors.AsType[*net.DNSError](l.err); ok && !failure.IsNotFound && len(l.earlier) > 0 {
		l.ips, l.err = l.earlier, nil
	}
}
