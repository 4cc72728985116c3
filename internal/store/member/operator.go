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
	// answersWithin is how long a node takes to answer after its start, or on a busy machine.
	answersWithin = 10 * time.Second
)

// Recovery is what an operator says of a store that has no quorum.
type Recovery struct {
	// Gone names the nodes whose disks are gone for good, whether they are silent or answer with other disks.
	Gone []string
	// NewEra says that the disks which are left may have gone back.
	NewEra bool
	// Awaiting is called with the nodes that are still to be started, once the others have been told. That needs NewEra, and no Gone.
	Awaiting func(names []string)
}

// Recover has the nodes of a store without a quorum go on as an operator says, and waits until they have a leader.
// The store starts a new era if it is asked to, or has less than a majority of its disks. Recover reports whether it did.
func Recover(ctx context.Context, set *credentials.Set, addresses map[string]string, recovery Recovery) (bool, error) {
	gone := recovery.Gone
	for _, name := range gone {
		if _, ok := addresses[name]; !ok {
			return false, fmt.Errorf("--gone: %q is not in --peers", name)
		}
	}
	p := newPeers(ctx, addresses, set)
	defer p.client.CloseIdleConnections()
	rule := ruling{Gone: gone, NewEra: recovery.NewEra}
	leads := func(s status) bool { return s.Leading }

	names := slices.Sorted(maps.Keys(addresses))
	before, err := surveyRemaining(ctx, p, names, rule)
	if _, led := before.find(leads); led && pause(ctx, stepsDownWithin) {
		before, err = surveyRemaining(ctx, p, names, rule)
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
	// Nodes that are all up compare their logs at once, so a restore must be declared before the last one starts.
	missing := before.missing(names, rule)
	if len(missing) > 0 && (len(gone) > 0 || !rule.NewEra || len(before) == 0) {
		return false, fmt.Errorf("no answer from %s: start each node that is left, and name all the others in --gone; "+
			"to declare a restore, start every node but one", strings.Join(missing, ", "))
	}
	if _, ok := before.find(func(s status) bool { return s.Disk.Store != 0 }); !ok {
		return false, errors.New("no node that is left has data; start every node, and run `lantern init`")
	}

	if len(missing) > 0 {
		for name := range before {
			if _, err := p.ask(ctx, answerTimeout, name, rulingPath, rule); err != nil {
				return false, fmt.Errorf("%s could not be told: %w", name, err)
			}
		}
		recovery.Awaiting(missing)
	}
	return awaitService(ctx, p, before, rule)
}

// awaitService repeats a ruling until a leader serves, and reports whether an era has begun.
func awaitService(ctx context.Context, p *peers, before view, rule ruling) (newEra bool, err error) {
	for {
		p.tell(ctx, before, rule)
		v := p.survey(ctx, "", nil)
		if err := checkSuffices(v, rule); err != nil {
			p.tell(ctx, before, ruling{})
			return false, fmt.Errorf("nothing was changed: %w", err)
		}
		if leader, ok := v.find(func(s status) bool { return s.Leading && !s.Loading }); ok {
			_, continued := before.find(func(old status) bool { return old.Disk.Era == leader.Disk.Era })
			return !continued, nil
		}
		if !pause(ctx, 5*pollEvery) {
			return false, fmt.Errorf("no leader yet; the nodes' logs say why: %w", ctx.Err())
		}
	}
}

// tell gives some nodes a ruling in place of any that they have.
func (p *peers) tell(ctx context.Context, nodes view, rule ruling) {
	for name := range nodes {
		_, _ = p.ask(ctx, answerTimeout, name, rulingPath, rule) // A ruling is repeated, or else lapses.
	}
}

// checkSuffices returns the nodes' refusal if going on would write off a disk that a ruling does not name.
func checkSuffices(v view, rule ruling) error {
	s, _ := v.find(func(s status) bool { return s.Phase == waiting })
	_, err := compare(v, s.Peers, rule, time.Now())
	if refusal, ok := errors.AsType[dataAtRiskError](err); ok {
		return refusal
	}
	return nil
}

// surveyRemaining gives the nodes that a ruling needs the time to answer. One is meant to be stopped while a restore is declared.
func surveyRemaining(ctx context.Context, p *peers, names []string, rule ruling) (view, error) {
	declares := rule.NewEra && len(rule.Gone) == 0
	for began := time.Now(); ; {
		v, err := surveyDisks(ctx, p)
		missing := len(v.missing(names, rule))
		enough := missing == 0 || missing == 1 && declares
		if err != nil || enough || time.Since(began) >= answersWithin || !pause(ctx, 5*pollEvery) {
			return v, err
		}
	}
}

// surveyDisks waits for nodes that have yet to read their disks, and so seem to have no data.
func surveyDisks(ctx context.Context, p *peers) (view, error) {
	reading := map[string]bool{}
	for {
		v := p.survey(ctx, "", nil)
		for name, s := range v {
			reading[name] = true
			if s.Phase != busy || s.Disk.Store != 0 {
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
