package admin

import (
	"errors"
	"slices"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// These calls change every shard. Each first reads them all, and only that can end in a refusal
// for want of the store. Once a change has been sent it may take effect, so a failure is pending.

// drain starts a drain, and returns the worker at once. A name stands for every live process that has it.
func (c *call) drain() (*adminpb.Workers, error) {
	named, err := c.namedWorkers(false)
	if err != nil {
		return nil, err
	}
	if len(named) == 0 {
		return nil, c.noSuchWorker()
	}
	return c.setDrains(named, false)
}

// cordon drains every process of a name, and those that start later too.
func (c *call) cordon() (*adminpb.Workers, error) {
	if _, err := c.inspect(false); err != nil {
		return nil, err
	}
	const why = "has all the cordons that it can keep"
	switch refusals, err := c.tellAll(&clusterpb.Drain{Cordon: c.PathValue("worker")}); {
	case err != nil:
		return nil, err
	case refusals == c.Store.Count():
		return nil, refusal(signalpb.Error_CODE_LIMIT, "the store %s", why)
	case refusals > 0:
		return nil, pending("some shards have the cordon", errors.New("another "+why))
	}
	return c.changedWorkers()
}

// undrain undoes a drain and a cordon. A failed worker may come back, and would still be drained.
func (c *call) undrain() (*adminpb.Workers, error) {
	named, err := c.namedWorkers(true)
	if err != nil {
		return nil, err
	}
	refusals, err := c.tellAll(&clusterpb.Drain{Cordon: c.PathValue("worker"), Undo: true})
	if err != nil {
		return nil, err
	}
	if len(named) == 0 && refusals == c.Store.Count() {
		return nil, c.noSuchWorker() // Nor was there a cordon.
	}
	return c.setDrains(named, true)
}

func (c *call) setDrains(named []*adminpb.Worker, undo bool) (*adminpb.Workers, error) {
	for _, w := range named {
		if _, err := c.tellAll(&clusterpb.Drain{Worker: w.GetId(), Undo: undo}); err != nil {
			return nil, err
		}
	}
	return c.changedWorkers()
}

// tellAll returns how many shards refused.
func (c *call) tellAll(drain *clusterpb.Drain) (refusals int, err error) {
	m := &clusterpb.ToStore{Kind: &clusterpb.ToStore_Drain{Drain: drain}}
	c.Store.SendToPending(m)
	replies, err := c.askAll(m)
	if err != nil {
		return 0, pending("the workers may have changed", err)
	}
	for _, reply := range replies {
		if reply.GetFailure() != clusterpb.Reply_FAILURE_UNSPECIFIED {
			refusals++
		}
	}
	return refusals, nil
}

func (c *call) changedWorkers() (*adminpb.Workers, error) {
	named, err := c.namedWorkers(false)
	if err != nil {
		return nil, pending("the workers have changed", err)
	}
	return &adminpb.Workers{Workers: named}, nil
}

// namedWorkers takes a worker for failed only if no shard counts on it.
func (c *call) namedWorkers(withFailed bool) ([]*adminpb.Worker, error) {
	shards, err := c.inspect(false)
	return slices.DeleteFunc(workers(shards), func(w *adminpb.Worker) bool {
		return w.GetName() != c.PathValue("worker") || !withFailed && !liveInAny(shards, w.GetId())
	}), err
}

func liveInAny(shards []*clusterpb.Shard, worker uint64) bool {
	return slices.ContainsFunc(shards, func(shard *clusterpb.Shard) bool {
		return slices.ContainsFunc(shard.GetWorkers(), func(w *clusterpb.WorkerStatus) bool {
			return w.GetHello().GetWorker().GetId() == worker && !w.GetFailed()
		})
	})
}

func (c *call) noSuchWorker() *Error {
	return refusal(signalpb.Error_CODE_NOT_FOUND, "no live worker is named %q", c.PathValue("worker"))
}
