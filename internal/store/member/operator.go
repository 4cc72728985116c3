package member

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/credentials"
)

// Both have time to spare.
const (
	// stepsDownWithin is how long a leader takes to notice that it has lost its quorum.
	stepsDownWithin = time.Second
	// witnessesWithin is how long running workers and gateways take to find a new one.
	witnessesWithin = 1500 * time.Millisecond
)

// Recover tells the nodes of a store without a quorum to go on without the disks
// that are gone for good, whether their nodes are silent or answer with other disks, and waits until they have a leader. If that leaves
// less than a majority of the data, or a witness knows more, or with newEra, the store
// starts a new era. It reports whether it did.
func Recover(ctx context.Context, set *credentials.Set, addresses map[string]string, gone []string, newEra bool) (bool, error) {
	for _, name := range gone {
		if _, ok := addresses[name]; !ok {
			return false, fmt.Errorf("--gone: %q is not in --peers", name)
		}
	}
	p := newPeers(addresses, set)
	defer p.client.CloseIdleConnections()
	rule := ruling{Gone: gone, NewEra: newEra}
	leads := func(s status) bool { return s.Leading }

	before, err := surveyDisks(ctx, p)
	if _, led := before.find(leads); led && pause(ctx, stepsDownWithin) {
		before, err = surveyDisks(ctx, p)
	}
	if err != nil {
		return false, err
	}
	if leader, ok := before.find(leads); ok {
		return false, fmt.Errorf("the store has a quorum, led by %s; there is nothing to recover", leader.Name)
	}
	best := before.best(slices.Sorted(maps.Keys(before)), func(s status) bool { return s.Disk.Index > 0 })
	if s, ok := before.find(func(s status) bool {
		return slices.Contains(gone, s.Name) && (s.Phase != waiting || best.Disk.countsOn(s))
	}); ok {
		return false, fmt.Errorf("%s is not gone: it answers at %s, and its disk is not known to be lost", s.Name, addresses[s.Name])
	}
	if err := p.findEarlierBuild(ctx, gone); err != nil {
		return false, err
	}
	if missing := before.missing(slices.Sorted(maps.Keys(addresses)), rule); len(missing) > 0 {
		return false, fmt.Errorf("no answer from %s: start each node that is left, and name all the others in --gone", strings.Join(missing, ", "))
	}
	if _, ok := before.find(func(s status) bool { return s.Disk.Store != 0 }); !ok {
		return false, errors.New("no node that is left has data; start every node, and run `lantern init`")
	}

	return awaitService(ctx, p, before, rule)
}

// awaitService repeats a ruling until a leader has served for long enough to hear every witness, and reports whether an era has begun.
func awaitService(ctx context.Context, p *peers, before view, rule ruling) (newEra bool, err error) {
	var serving time.Time
	for {
		served := false
		for name := range before {
			s, err := p.ask(ctx, answerTimeout, name, rulingPath, rule)
			if err == nil && s.Follows != 0 {
				_, continued := before.find(func(old status) bool { return old.Disk.Era == s.Disk.Era })
				newEra = newEra || !continued
				served = served || s.Leading && !s.Loading
			}
		}
		switch {
		case !served:
			serving = time.Time{}
		case serving.IsZero():
			serving = time.Now()
		case time.Since(serving) >= witnessesWithin:
			return newEra, nil
		}
		if !pause(ctx, 5*pollEvery) {
			return false, fmt.Errorf("no leader yet; the nodes' logs say why: %w", ctx.Err())
		}
	}
}

// surveyDisks waits for nodes that have yet to read their disks, and so seem to have no data.
func surveyDisks(ctx context.Context, p *peers) (view, error) {
	reading := map[string]bool{}
	for {
		v := p.survey(ctx, "", nil)
		for name, s := range v {
			if reading[name] = true; s.Phase != busy || s.Disk.Store != 0 {
				delete(reading, name)
			}
		}
		if _, led := v.find(func(s status) bool { return s.Leading }); led || len(reading) == 0 {
			return v, nil
		}
		if !pause(ctx, 5*pollEvery) {
			return nil, fmt.Errorf("the disk of %s has not been read; its /readyz says why: %w", strings.Join(slices.Sorted(maps.Keys(reading)), ", "), ctx.Err())
		}
	}
}
