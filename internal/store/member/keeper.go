package member

import (
	"errors"
	"maps"
	"sync"

	"github.com/lanternwork/lantern/internal/store/replication"
)

// keeper holds the receipts that peers have left with a run, for as long as they are members.
// It writes the run's mark, which lists them, so that they outlast a crash of this process.
type keeper struct {
	file *markFile

	mu   sync.Mutex
	last mark
	// deposits has a nil for each receipt that was inherited from an earlier process.
	deposits map[receipt]*deposit
	// redeemed has the last that each member has taken back.
	redeemed map[uint64]redemption
	closed   bool
}

var errKeeperClosed = errors.New("that run is over")

func newKeeper(file *markFile, inherited []receipt) *keeper {
	k := &keeper{file: file, deposits: map[receipt]*deposit{}, redeemed: map[uint64]redemption{}}
	for _, each := range inherited {
		k.deposits[each] = nil
	}
	return k
}

// mark takes the run's latest.
func (k *keeper) mark(latest mark) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.last = latest
	return k.save()
}

func (k *keeper) save() error {
	k.last.Kept = nil
	for each := range k.deposits {
		k.last.Kept = append(k.last.Kept, each)
	}
	return k.file.write(k.last)
}

func (k *keeper) keep(kept deposit) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.closed:
		return errKeeperClosed
	case kept.Origin.Cluster != k.last.Cluster:
		return errors.New("that is another cluster's")
	}
	k.deposits[kept.Receipt] = &kept
	return k.save()
}

// redeem takes a receipt out of the mark before it grants it.
func (k *keeper) redeem(claimed claim) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	kept, found := k.deposits[claimed.receipt]
	switch {
	case k.closed:
		return errKeeperClosed
	case k.redeemed[claimed.ID] == claimed.redemption:
		return nil
	case !found || kept == nil && !claimed.Marked:
		return errors.New("no such receipt")
	}
	delete(k.deposits, claimed.receipt)
	if err := k.save(); err != nil {
		return err
	}
	k.redeemed[claimed.ID] = claimed.redemption
	return nil
}

// list first forgets the receipts of those who are no longer voters.
func (k *keeper) list(members replication.Members) (deposits []deposit, inherited []receipt) {
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.DeleteFunc(k.deposits, func(r receipt, _ *deposit) bool { return !members.Votes(r.ID) })
	for each, kept := range k.deposits {
		if kept == nil {
			inherited = append(inherited, each)
		} else {
			deposits = append(deposits, *kept)
		}
	}
	return deposits, inherited
}

// close follows the end of the run. The mark is then the node's to erase.
func (k *keeper) close() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed = true
}
