package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/share"
)

const (
	// longestStep is how long a host may take over each step of the verdict.
	longestStep = 2 * time.Minute
	// These take the place of longestStep and lostAfter once the run has been interrupted.
	hurriedStep, hurriedSilence = 20 * time.Second, 5 * time.Second
)

// inquiry gathers the shares' records into the report. It goes on without those that fail,
// so that a run which was cut short still has its figures.
type inquiry struct {
	*coordinator
	report *Report
	// lines has a context for each host, which ends when that host is given up.
	lines  []context.Context
	giveUp []context.CancelCauseFunc
}

// judge closes the record and fills in the report. It returns what failed the run meanwhile or before, if anything did.
func (c *coordinator) judge(servers *cluster.Cluster, faults *injector, report *Report) error {
	played := *c.Scenario
	played.Duration = min(played.Duration, c.now())
	if played.Duration <= 0 {
		return context.Cause(c.ctx)
	}
	asking, done := context.WithCancel(context.WithoutCancel(c.ctx))
	defer done()
	q := c.newInquiry(asking, report)

	// The later steps send megabytes, and a ping would wait behind those.
	attending, stopAttending := context.WithCancel(asking)
	q.attend(attending)
	inquire[share.Nothing](q, "Stop", toAll(share.Nothing{}))
	c.stopwatch.enter("read_back")
	c.tell("reading the logs back")
	usages := q.audit()
	stopAttending()
	c.stopwatch.enter("judge")
	c.tell("judging")
	timeline := faults.timeline()
	if played.Duration < c.Scenario.Duration {
		timeline.Faults = q.playedBy(played.Duration, timeline.Faults)
	}
	moves, _ := inquire[[]time.Duration](q, "LastMoves", toAll(timeline))
	for _, last := range moves {
		for i, at := range last {
			timeline.Faults[i].LastMove = max(timeline.Faults[i].LastMove, at)
		}
	}
	report.fill(q.summarize(timeline).Report(&played, timeline), usages, played.Duration)
	report.Hosts = reportHosts(c.Hosts, servers, usages)
	report.blameThefts()
	report.explainVoid()
	report.nameGateways(servers.Processes(cluster.Gateway))
	return context.Cause(c.ctx)
}

// newInquiry returns one that lasts until ctx ends.
func (c *coordinator) newInquiry(ctx context.Context, report *Report) *inquiry {
	q := &inquiry{coordinator: c, report: report}
	for _, m := range c.members {
		line, giveUp := context.WithCancelCause(ctx)
		q.lines, q.giveUp = append(q.lines, line), append(q.giveUp, giveUp)
		if m.lost.Load() {
			giveUp(m.silence())
		}
	}
	return q
}

// attend gives up the hosts that fall silent, and passes an interruption on to all, until ctx ends.
func (q *inquiry) attend(ctx context.Context) {
	for i, m := range q.members {
		expectAnswers := func(within time.Duration) {
			if err := m.keepsAnswering(ctx, within); err != nil {
				q.giveUp[i](err)
			}
		}
		go expectAnswers(lostAfter)
		go func() {
			select {
			case <-q.interrupted.Done():
				go expectAnswers(hurriedSilence)
				_, _ = call[share.Nothing](ctx, m, "Interrupt", share.Nothing{}) // The next step finds a line that has failed.
			case <-ctx.Done():
			}
		}()
	}
}

// audit has the logs read back, and returns each host's usage.
func (q *inquiry) audit() (usages []share.Usage) {
	audits, failed := inquire[share.Audit](q, "Audit", toAll(share.Nothing{}))
	q.lacks("the final logs and the usage", failed)
	var unread, abridged int
	for _, audit := range audits {
		usages, unread, abridged = append(usages, audit.Usage), unread+audit.Unread, abridged+audit.Abridged
	}
	if unread > 0 {
		q.skips("the final logs of %d rooms, which were not read back in time", unread)
		q.fail(fmt.Errorf("the logs of %d rooms could not be read back", unread))
	}
	if abridged > 0 {
		q.skips("whether records that had been read before were still the same at the end, in %d rooms", abridged)
	}
	return usages
}

// playedBy returns the faults that had begun when the run was cut short.
func (q *inquiry) playedBy(end time.Duration, faults []check.Fault) (played []check.Fault) {
	for i, f := range faults {
		if q.Scenario.Faults[i].At < end {
			played = append(played, f)
		}
	}
	q.skips("all after %.1f s of the scenario's %v, with %d of its %d faults", end.Seconds(), q.Scenario.Duration, len(faults)-len(played), len(faults))
	return played
}

// summarize has each host judge its rooms, and merges their summaries.
func (q *inquiry) summarize(timeline check.Timeline) *check.Summary {
	controls, failed := inquire[share.Controls](q, "Controls", toAll(share.Nothing{}))
	q.lacks("the controls", failed)
	measured := evidence{controls, timeline.Faults}
	everywhere := measured.everywhere()
	parts, failed := inquire[check.Summary](q, "Judge", func(host int) any {
		own := timeline
		own.Late = measured.lateness(host, q.workerHostsOf(host))
		own.Late.Everywhere = everywhere
		return own
	})
	maps.DeleteFunc(failed, func(host int, _ error) bool { return !slices.Contains(q.clientHosts(), host) })
	q.lacks("the people, who are in no figure,", failed)
	var summary check.Summary
	for i := range parts {
		parts[i].PlayedOn(i)
		summary.Merge(&parts[i])
	}
	return &summary
}

func (q *inquiry) skips(format string, args ...any) {
	q.report.NotChecked = append(q.report.NotChecked, fmt.Sprintf(format, args...))
}

// lacks notes what the hosts that failed a step did not give.
func (q *inquiry) lacks(what string, failed map[int]error) {
	if hosts := slices.Sorted(maps.Keys(failed)); len(hosts) > 0 {
		q.skips("%s of hosts %v (%v)", what, hosts, failed[hosts[0]])
	}
}

func toAll(argument any) func(host int) any { return func(int) any { return argument } }

// inquire calls a method of every share at once. One that fails gives the zero reply, and fails the run unless the scenario has lost it.
func inquire[Reply any](q *inquiry, method string, argument func(host int) any) (replies []Reply, failed map[int]error) {
	replies, failed = make([]Reply, len(q.members)), map[int]error{}
	failures := make([]error, len(q.members))
	var asked sync.WaitGroup
	for i, m := range q.members {
		if m.dispensable && m.lost.Load() {
			continue
		}
		asked.Go(func() {
			own := argument(i)
			step, done := share.Outlast(q.interrupted, hurriedStep)
			defer done()
			defer time.AfterFunc(longestStep, done).Stop()
			defer context.AfterFunc(step, func() { q.giveUp[i](fmt.Errorf("host %d took too long over %s", i, method)) })()
			replies[i], failures[i] = call[Reply](q.lines[i], m, method, own)
		})
	}
	asked.Wait()
	for host, err := range failures {
		if err != nil {
			failed[host] = err
		}
	}
	if err := errors.Join(failures...); err != nil {
		q.fail(err)
	}
	return replies, failed
}
