// Package load plays a scenario's participants on the public Go client, and
// reports all that they send and receive to package check.
//
// A [Pool] runs one host's share of the rooms in generator processes, each of
// which calls [Serve]. A room lives in one process, so what is due to whom is
// known there, on one clock. The runner's steps are:
//
//  1. [Start], then [Pool.Census] until nobody is Unsettled.
//  2. [Pool.Begin]. Changes, churn and arrivals run for the scenario's
//     duration; media goes on until the end.
//  3. Past the duration, Census until nobody is Unsettled, and then [Pool.Stop].
//  4. [Pool.Audit] with every room's log.
//  5. [Pool.LastMoves], whose greatest values over all hosts complete the timeline.
//  6. [Pool.Judge], whose summaries merge into the report, and [Pool.Close].
package load

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"net/rpc"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/token"
)

// Job is the work of a pool, or of one generator.
type Job struct {
	Scenario *scenario.Scenario
	// Rooms are some of Scenario.Rooms.
	Rooms []scenario.Room
	// Gateways are base URLs, such as "http://127.0.0.1:7880".
	Gateways []string
	// Nearby are those of them that participants try first.
	Nearby []string
	// Key signs the participants' tokens.
	Key token.Key
	// Credentials is a folder whose authority signed the gateways' certificates.
	Credentials string
	// Generators is how many share the host, and Index which of them this is. The pool sets both.
	Generators, Index int
}

// Census is the state of the participants at one moment, as they see it.
type Census struct {
	// Participants have a live session.
	Participants int
	// Unsettled participants are still joining, or wait for an answer, a
	// worker or media. Those that arrive in measured time count once they have.
	Unsettled int
	// Example says what one of them waits for.
	Example string
	// Packets and Changes were received and acknowledged so far, and Violations found.
	Packets, Changes uint64
	Violations       map[check.Kind]int
	// Gateways counts participants by base URL.
	Gateways map[string]int
	// Rooms has those with anybody in them, by name.
	Rooms map[string]RoomCensus
}

// RoomCensus is a room's part of a Census.
type RoomCensus struct {
	Participants int
	Worker       string
	// Gateway is the base URL of the one with most of them.
	Gateway string
}

// Merge adds the census of other rooms.
func (c *Census) Merge(other Census) {
	c.Participants += other.Participants
	c.Unsettled += other.Unsettled
	if c.Example == "" {
		c.Example = other.Example
	}
	c.Packets += other.Packets
	c.Changes += other.Changes
	for kind, n := range other.Violations {
		if c.Violations == nil {
			c.Violations = map[check.Kind]int{}
		}
		c.Violations[kind] += n
	}
	if c.Gateways == nil {
		c.Gateways = map[string]int{}
	}
	for url, n := range other.Gateways {
		c.Gateways[url] += n
	}
	if c.Rooms == nil {
		c.Rooms = map[string]RoomCensus{}
	}
	maps.Copy(c.Rooms, other.Rooms)
}

// Pool is one host's generator processes. Its methods may run concurrently.
type Pool struct {
	children []child
	homes    map[string]int // By room: the index of its child.
}

type child struct {
	process *exec.Cmd
	*rpc.Client
}

// pipes joins a process's standard input and output into one connection.
type pipes struct {
	io.Reader
	io.WriteCloser
}

// Start starts as many generators as the job needs, and their first
// participants begin to join. command returns a new process that calls Serve;
// the pool takes its standard input and output.
func Start(ctx context.Context, job Job, command func() *exec.Cmd) (*Pool, error) {
	p := &Pool{homes: map[string]int{}}
	shares := split(job)
	for i, rooms := range shares {
		for _, room := range rooms {
			p.homes[room.Name] = i
		}
		if err := p.spawn(command()); err != nil {
			p.Close()
			return nil, fmt.Errorf("starting a generator: %w", err)
		}
	}
	_, err := ask[struct{}](ctx, p, "Start", func(i int) any {
		share := job
		share.Rooms, share.Generators, share.Index = shares[i], len(shares), i
		return share
	})
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Pool) spawn(process *exec.Cmd) error {
	in, inErr := process.StdinPipe()
	out, outErr := process.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	if err := process.Start(); err != nil {
		return err
	}
	p.children = append(p.children, child{process, rpc.NewClient(pipes{out, in})})
	return nil
}

// PIDs returns the generators' process ids.
func (p *Pool) PIDs() []int {
	pids := make([]int, len(p.children))
	for i, c := range p.children {
		pids[i] = c.process.Process.Pid
	}
	return pids
}

// Census counts the participants.
func (p *Pool) Census(ctx context.Context) (Census, error) {
	parts, err := ask[Census](ctx, p, "Census", all(0))
	var census Census
	for _, part := range parts {
		census.Merge(part)
	}
	return census, err
}

// Begin starts measured time at a moment of this host's clock, now or soon.
func (p *Pool) Begin(ctx context.Context, start time.Time) error {
	return p.tell(ctx, "Begin", start)
}

// SetGateways changes the gateways that newcomers use.
func (p *Pool) SetGateways(ctx context.Context, urls []string) error {
	return p.tell(ctx, "SetGateways", urls)
}

// Balance names the gateways that the balancer gives new connections to.
func (p *Pool) Balance(ctx context.Context, ready []string) error {
	return p.tell(ctx, "Balance", ready)
}

// Block is a worker that the people of some rooms cannot reach.
type Block struct {
	Media    []netip.AddrPort
	AllRooms bool
	Rooms    []string
}

// Block drops all datagrams between those people and the worker, until Unblock.
func (p *Pool) Block(ctx context.Context, b Block) error { return p.tell(ctx, "Block", b) }

// Unblock ends a Block.
func (p *Pool) Unblock(ctx context.Context, b Block) error { return p.tell(ctx, "Unblock", b) }

// Congestion limits what a worker sends to a share of its recent rate. A share of 0 lifts the limit.
type Congestion struct {
	Media []netip.AddrPort
	Share float64
}

// Congest starts or ends a congestion. The scenario must have such a fault.
func (p *Pool) Congest(ctx context.Context, c Congestion) error { return p.tell(ctx, "Congest", c) }

// Wake starts the media of those of the rooms that are played here and have
// none only through their group's WithoutMedia.
func (p *Pool) Wake(ctx context.Context, rooms []string) error { return p.tell(ctx, "Wake", rooms) }

// Stop closes the record. The participants stay, so that their rooms' logs do.
func (p *Pool) Stop(ctx context.Context) error { return p.tell(ctx, "Stop", 0) }

// Audit compares logs that were read back with what the clients saw. It may be
// called at any time, and with overlapping records, so as to see them before
// they are trimmed. After Stop, give it each room's whole log with its
// snapshot, or a log with nothing but the name if the store has no such room.
func (p *Pool) Audit(ctx context.Context, logs []*logpb.Log) error {
	shares := make([][][]byte, len(p.children))
	for _, log := range logs {
		home, ok := p.homes[log.GetRoom()]
		if !ok {
			return fmt.Errorf("room %q is not played on this host", log.GetRoom())
		}
		encoded, err := proto.Marshal(log)
		if err != nil {
			return err
		}
		shares[home] = append(shares[home], encoded)
	}
	_, err := ask[struct{}](ctx, p, "Audit", func(i int) any {
		if len(shares[i]) == 0 {
			return nil
		}
		return shares[i]
	})
	return err
}

// LastMoves returns this host's value of each fault's LastMove.
func (p *Pool) LastMoves(ctx context.Context, timeline check.Timeline) ([]time.Duration, error) {
	parts, err := ask[[]time.Duration](ctx, p, "LastMoves", all(timeline))
	last := make([]time.Duration, len(timeline.Faults))
	for _, part := range parts {
		for i, at := range part {
			last[i] = max(last[i], at)
		}
	}
	return last, err
}

// Judge sums up this host's rooms.
func (p *Pool) Judge(ctx context.Context, timeline check.Timeline) (*check.Summary, error) {
	parts, err := ask[check.Summary](ctx, p, "Judge", all(timeline))
	var summary check.Summary
	for i := range parts {
		summary.Merge(&parts[i])
	}
	return &summary, err
}

// Close ends the generators and waits for them.
func (p *Pool) Close() {
	for _, c := range p.children {
		_ = c.Close() // A generator exits at the end of its input.
	}
	for _, c := range p.children {
		_ = c.process.Wait() // One that failed has already failed a call.
	}
}

func (p *Pool) tell(ctx context.Context, method string, argument any) error {
	_, err := ask[struct{}](ctx, p, method, all(argument))
	return err
}

func all(argument any) func(int) any { return func(int) any { return argument } }

// ask calls a method of every generator at once, but for those whose argument is nil.
func ask[Reply any](ctx context.Context, p *Pool, method string, argument func(child int) any) ([]Reply, error) {
	replies := make([]Reply, len(p.children))
	group, ctx := errgroup.WithContext(ctx)
	for i, c := range p.children {
		own := argument(i)
		if own == nil {
			continue
		}
		group.Go(func() error {
			select {
			case call := <-c.Go("Generator."+method, own, &replies[i], nil).Done:
				if call.Error != nil {
					return fmt.Errorf("generator %d: %s: %w", i+1, method, call.Error)
				}
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return replies, nil
}
