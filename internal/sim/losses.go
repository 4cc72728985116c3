package sim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/rpc"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/internal/sim/share"
	"github.com/lanternwork/lantern/internal/slice"
)

const (
	pingEvery = 10 * time.Millisecond
	// A ping is taken to arrive within the longest round trip of the last recentPings.
	recentPings = 100
	// silenceLimit is how long a host's share may leave a ping unanswered before it counts as lost.
	silenceLimit = time.Second
	// routeTimeout is longer than a round trip between the hosts of a run.
	routeTimeout = 100 * time.Millisecond
)

// watchHost records a fault that the operator makes: from the host's last
// answer before a silence, until it answers again or has been started again.
func (d *injector) watchHost(index int) {
	host := d.members[d.Scenario.Faults[index].Host]
	d.note(d.now(), "host %d may now be cut off or destroyed", host.index)
	going := d.awaitSilence(host)
	if d.playing.Err() != nil {
		d.fail(errors.New("the scenario expects a host to be lost, and it never was"))
		return
	}
	host.lost.Store(true)
	var names []string
	var injections []*injection
	for _, p := range d.cluster.Processes(d.Scenario.Faults[index].Target.ProcessRole()) {
		if p.Host == host.index {
			names, injections = append(names, p.Name), append(injections, d.enter(index, p.Name, going.From))
		}
	}
	if len(injections) == 0 {
		d.fail(fmt.Errorf("host %d, which was lost, runs no process", host.index))
		return
	}
	d.open(index, names, going.From)
	returning := d.awaitHost(host, injections[0].process.Listen)
	back := returning.From != check.Never
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, b := range injections {
		b.gone = going.To
		if back {
			b.returning, b.ready = returning.From, returning.To
			d.down[b.process.Name]--
		}
	}
	host.lost.Store(!back)
	if back {
		d.note(returning.To, "host %d is back", host.index)
	}
}

// awaitSilence returns the span in which a host fell silent: from the last ping that it answered, until the next one must have reached it.
func (d *injector) awaitSilence(host *member) check.Span {
	heard, trips := d.now(), []time.Duration{0}
	asked := heard
	for ; host.answers(d.playing, silenceLimit); asked = d.now() {
		heard, trips = asked, slice.Newest(append(trips, d.now()-asked), recentPings)
		share.Sleep(d.playing, pingEvery)
	}
	return check.Span{From: heard, To: asked + max(slices.Max(trips), pingEvery)}
}

func (m *member) answers(ctx context.Context, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, err := call[time.Duration](ctx, m, "Clock", share.Nothing{})
	return err == nil
}

// awaitHost waits until a lost host serves again, and returns the span in which it came back. One of its servers listens at an address.
func (d *injector) awaitHost(host *member, server netip.AddrPort) (returning check.Span) {
	healed := make(chan check.Span, 1)
	ping, stop := context.WithCancel(d.playing)
	defer stop()
	go func() {
		if returning := d.awaitRoute(ping, server); host.answers(ping, check.Never) {
			healed <- returning
		}
	}()
	select {
	case <-d.playing.Done():
		return check.Span{From: check.Never, To: check.Never}
	case returning = <-healed:
		return returning
	case line := <-host.rebooted:
		returning.From = d.now()
		_ = host.line.Swap(line).Close()
		if err := d.reboot(host); err != nil {
			d.fail(fmt.Errorf("bringing back %w", err))
		}
		returning.To = d.now()
		return returning
	}
}

// awaitRoute returns the span in which an address became reachable. It dials afresh each
// time, since TCP has backed off on the line to the share, which thus heals many seconds late.
func (d *injector) awaitRoute(ctx context.Context, address netip.AddrPort) check.Span {
	dialer, failed := net.Dialer{Timeout: routeTimeout}, d.now()
	for share.Sleep(ctx, pingEvery) {
		tried := d.now()
		if conn, err := dialer.DialContext(ctx, "tcp", address.String()); err == nil {
			_ = conn.Close()
			break
		}
		failed = tried
	}
	return check.Span{From: failed, To: d.now()}
}

// reboot takes a new share through all that the others have been told.
func (d *injector) reboot(host *member) error {
	go d.watch(host)
	for _, method := range []string{"RebootServers", "StartClients"} {
		if _, err := call[share.Nothing](d.ctx, host, method, share.Nothing{}); err != nil {
			return err
		}
	}
	start, err := host.offset(d.ctx, d.start)
	if err != nil {
		return err
	}
	if _, err := call[share.Nothing](d.ctx, host, "Begin", start); err != nil {
		return err
	}
	d.mu.Lock()
	added := slices.DeleteFunc(slices.Clone(d.injections), func(b *injection) bool { return b.fault.Do != scenario.Add })
	d.mu.Unlock()
	for _, b := range added {
		if _, err := call[string](d.ctx, host, "Inject", share.Order{Injection: share.Injection{Fault: b.index}}); err != nil {
			return err
		}
	}
	return nil
}

// isSilence tells a broken line from an error that a share reported.
func isSilence(err error) bool {
	_, reported := errors.AsType[rpc.ServerError](err)
	return !reported
}
