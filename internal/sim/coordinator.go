package sim

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lanternwork/lantern/internal/sim/load"
	"github.com/lanternwork/lantern/internal/sim/share"
)

const (
	pollEvery = 250 * time.Millisecond
	// warmUpTimeout is how long the warm-up may go without getting further.
	warmUpTimeout = 20 * time.Second
	// censusLimit ends a run whose generators have stopped answering.
	censusLimit = time.Minute
	// overtime is how long a run may go on so that a late fault is judged.
	overtime = 5 * time.Second
)

// coordinator takes the shares through a run.
type coordinator struct {
	Config
	stopwatch stopwatch
	// interrupted ends when this host is told to stop, and ctx also on the first failure of any share.
	interrupted, ctx context.Context
	fail             context.CancelCauseFunc
	members          []*member
	start            time.Time
}

func conduct(ctx context.Context, cfg Config, own *share.Share, report *Report) {
	c := &coordinator{Config: cfg, interrupted: ctx}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	c.stopwatch.enter("gather")
	var err error
	if c.members, err = gather(c.ctx, cfg, own); err == nil {
		err = c.run(own, report)
	}
	if err != nil {
		report.fail(err)
	}
	report.Stages = c.stopwatch.read()
	c.dismiss(context.WithoutCancel(ctx), report.status)
}

func (c *coordinator) run(own *share.Share, report *Report) error {
	playing, stopPlaying := context.WithCancel(c.ctx)
	defer stopPlaying()
	for _, m := range c.members {
		go c.watch(m)
		if !m.dispensable {
			go c.expectAnswers(playing, m)
		}
	}
	unsettled, err := c.warmUp(own)
	if err != nil {
		return err
	}
	if err := c.begin(); err != nil {
		return err
	}
	faults := newInjector(c, own.Cluster())
	c.stopwatch.enter("play")
	c.play(faults)
	stopPlaying()
	if err := c.judge(own.Cluster(), faults, report); err != nil {
		return err
	}
	if unsettled != "" && report.status == 0 {
		return errors.New(unsettled)
	}
	return nil
}

// watch fails the run when a share fails, unless that is the silence of a host that is meant to be lost.
func (c *coordinator) watch(m *member) {
	_, err := call[share.Nothing](c.ctx, m, "Watch", share.Nothing{})
	if excused := m.dispensable && isSilence(err); err != nil && !excused {
		c.fail(err)
	}
}

// expectAnswers fails the run when a host falls silent before ctx ends.
func (c *coordinator) expectAnswers(ctx context.Context, m *member) {
	if err := m.keepsAnswering(ctx, lostAfter); err != nil {
		m.lost.Store(true)
		c.fail(err)
	}
}

// warmUp starts everything and waits for the first participants' media. If some
// never get it, it says so and lets the run go on: only the checker can tell a
// slow generator from a broken server.
func (c *coordinator) warmUp(own *share.Share) (unsettled string, err error) {
	size := c.Scenario.Cluster
	c.stopwatch.enter("servers")
	c.tell("starting %d store nodes, %d gateways and %d workers", size.StoreNodes, size.Gateways, size.Workers)
	if err := c.all("StartServers"); err != nil {
		return "", err
	}
	c.tell("gateways: %s", list(own.Cluster().Gateways()))
	own.Cluster().Store() // Its links must be up by the first fault that asks for a leader.
	c.stopwatch.enter("warm_up")
	if err := c.all("StartClients"); err != nil {
		return "", err
	}
	if size.Balancer {
		go c.balance()
	}
	var best load.Census
	for improved, told := time.Now(), time.Now(); ; share.Sleep(c.ctx, pollEvery) {
		census, err := c.census(false)
		switch {
		case err != nil:
			return "", err
		case census.Unsettled == 0:
			c.tell("%d people have joined", census.Participants)
			return "", nil
		case best.Unsettled == 0 || census.Unsettled < best.Unsettled:
			best, improved = census, time.Now()
		case time.Since(improved) > warmUpTimeout:
			unsettled = fmt.Sprintf("the warm-up left %d people waiting, such as: %s", census.Unsettled, census.Example)
			c.tell("%s", unsettled)
			return unsettled, nil
		}
		if time.Since(told) > 2*time.Second {
			c.tell("warming up: %d people in, %d waiting (%s)", census.Participants, census.Unsettled, census.Example)
			told = time.Now()
		}
	}
}

// begin gives every share the same moment for the start of measured time.
func (c *coordinator) begin() error {
	if err := c.all("SaveDisks"); err != nil {
		return err
	}
	asked := time.Now()
	offsets, err := each(c, func(m *member) (time.Duration, error) { return m.offset(c.ctx, asked) })
	if err != nil {
		return err
	}
	notice := 2*time.Since(asked) + pollEvery
	c.start = asked.Add(notice)
	_, err = each(c, func(m *member) (share.Nothing, error) {
		return call[share.Nothing](c.ctx, m, "Begin", offsets[m.index]+notice)
	})
	return err
}

// play runs the measured time, and on until the last fault can be judged. A failure cuts it short.
func (c *coordinator) play(faults *injector) {
	showing, stopShowing := context.WithCancel(c.ctx)
	defer stopShowing()
	go c.showProgress(showing)

	faults.play()
	c.sleepUntil(c.ctx, c.Scenario.Duration)
	faults.awaitUpgrades()
	limit := max(c.now(), c.Scenario.Duration) + overtime
	for ; ; share.Sleep(c.ctx, pollEvery) {
		census, err := c.census(false)
		if err != nil || c.now() >= limit || census.Unsettled == 0 && c.now() >= faults.latest()+overtime {
			faults.stop()
			return
		}
	}
}

// dismiss gives the other shares the run's exit status.
func (c *coordinator) dismiss(ctx context.Context, status int) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var told sync.WaitGroup
	for _, m := range c.members {
		if m != nil {
			told.Go(func() {
				_, _ = call[share.Nothing](ctx, m, "End", status) // One that does not hear it fails by itself.
				m.hangUp()
			})
		}
	}
	told.Wait()
}

func (c *coordinator) census(byRoom bool) (load.Census, error) {
	parts, err := each(c, func(m *member) (load.Census, error) {
		if m.dispensable {
			return load.Census{}, nil // It has no clients, and may never answer.
		}
		ctx, cancel := context.WithTimeoutCause(c.ctx, censusLimit, fmt.Errorf("host %d has not counted its people for %v", m.index, censusLimit))
		defer cancel()
		return call[load.Census](ctx, m, "Census", byRoom)
	})
	var census load.Census
	for _, part := range parts {
		census.Merge(part)
	}
	return census, err
}

// each does something with every share at once. One that is lost gives the zero reply.
func each[Reply any](c *coordinator, do func(*member) (Reply, error)) ([]Reply, error) {
	replies := make([]Reply, len(c.members))
	var group errgroup.Group
	for i, m := range c.members {
		if !m.lost.Load() {
			group.Go(func() (err error) {
				if replies[i], err = do(m); err != nil {
					c.fail(err)
				}
				return err
			})
		}
	}
	if group.Wait() != nil {
		return nil, context.Cause(c.ctx)
	}
	return replies, nil
}

func ask[Reply any](c *coordinator, method string, argument any) ([]Reply, error) {
	return each(c, func(m *member) (Reply, error) { return call[Reply](c.ctx, m, method, argument) })
}

func (c *coordinator) all(method string) error {
	_, err := ask[share.Nothing](c, method, share.Nothing{})
	return err
}

func (c *coordinator) now() time.Duration { return time.Since(c.start) }

func (c *coordinator) sleepUntil(ctx context.Context, moment time.Duration) bool {
	return share.Sleep(ctx, moment-c.now()) && ctx.Err() == nil
}
