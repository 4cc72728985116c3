package member

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/credentials"
)

// Recover tells the nodes of a store without a quorum to go on without those
// that are gone for good, and waits until they have a leader. If that leaves
// less than a majority of the data, or with newEra, the store starts a new era.
// It reports whether it did.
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

	before := p.survey(ctx, "", nil)
	if leader, ok := before.find(leads); ok {
		return false, fmt.Errorf("the store has a quorum, led by %s; there is nothing to recover", leader.Name)
	}
	if s, ok := before.find(func(s status) bool { return slices.Contains(gone, s.Name) }); ok {
		return false, fmt.Errorf("%s is not gone: it answers at %s", s.Name, addresses[s.Name])
	}
	if missing := before.missing(slices.Sorted(maps.Keys(addresses)), rule); len(missing) > 0 {
		return false, fmt.Errorf("no answer from %s: start each node that is left, and name all the others in --gone", strings.Join(missing, ", "))
	}
	if _, ok := before.find(func(s status) bool { return s.Disk.Store != 0 }); !ok {
		return false, errors.New("no node that is left has data; restore a backup")
	}

	for {
		for name := range before {
			s, err := p.ask(ctx, answerTimeout, name, rulingPath, rule)
			if err == nil && s.Leading {
				_, continued := before.find(func(old status) bool { return old.Disk.Era == s.Disk.Era })
				return !continued, nil
			}
		}
		if !pause(ctx, 5*pollEvery) {
			return false, fmt.Errorf("no leader yet; the nodes' logs say why: %w", ctx.Err())
		}
	}
}

// Backup writes an image of the leader's database, and checks it on the way.
func Backup(ctx context.Context, set *credentials.Set, addresses map[string]string, to io.Writer) error {
	p := newPeers(addresses, set)
	defer p.client.CloseIdleConnections()
	leads := func(s status) bool { return s.Leading }
	leader, ok := p.survey(ctx, "", leads).find(leads)
	if !ok {
		return errors.New("no node in --peers answers as the leader")
	}
	image, err := p.image(ctx, leader.Name)
	if err != nil {
		return err
	}
	defer image.Close()
	_, err = readImage(io.TeeReader(image, to), io.Discard)
	return err
}

// Restore puts a backup in an empty data directory. A store that starts from it
// starts a new era.
func Restore(data string, backup io.Reader) error {
	d, err := openDataDir(data)
	if err != nil {
		return err
	}
	defer d.close()
	if s, err := d.readStamp(); err != nil || s.Store != 0 {
		return fmt.Errorf("%s already holds a store's data; empty it first", data)
	}
	if _, _, err = d.receive(backup, newID(), nil); err != nil {
		d.sweep("")
	}
	return err
}
