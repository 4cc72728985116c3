package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
)

const drainPoll = 200 * time.Millisecond

type workersCommand struct {
	adminFlags `embed:""`

	List  workersListCommand  `cmd:"" default:"1" help:"List the workers. This is the default."`
	Drain workersDrainCommand `cmd:"" help:"Move every room off some workers, and keep new ones away."`
}

func (c *workersCommand) showWorkers(list *adminpb.Workers) error {
	return c.show(list, func(row func(...any)) {
		row("WORKER", "STATE", "ROOMS", "PARTICIPANTS", "CAPACITY", "LOAD", "ADDRESS", "HOST", "ZONE", "BUILD", "AVOIDED", "WAITING", "CELL")
		for _, w := range list.GetWorkers() {
			avoided := w.GetAvoided()
			if w.GetAvoidedSeconds() > 0 {
				avoided += fmt.Sprintf(" (%d s)", w.GetAvoidedSeconds())
			}
			row(w.GetName(), w.GetState(), w.GetRooms(), w.GetParticipants(), w.GetCapacity(), fmt.Sprintf("%.0f%%", 100*w.GetLoad()),
				w.GetAddress(), w.GetHost(), w.GetZone(), w.GetBuild(), avoided, w.GetWaiting(), when(w.GetCell() != 0, fmt.Sprint(w.GetCell())))
		}
	})
}

type workersListCommand struct{}

func (workersListCommand) Run(ctx context.Context, parent *workersCommand) error {
	var list adminpb.Workers
	if err := parent.call(ctx, http.MethodGet, admin.Path("workers"), nil, &list); err != nil {
		return err
	}
	return parent.showWorkers(&list)
}

type workersDrainCommand struct {
	Names    []string      `arg:"" name:"worker" help:"The workers' names."`
	Deadline time.Duration `default:"5m" help:"Fail if rooms are left after this long. The drain goes on, and so do their calls."`
	Cordon   bool          `xor:"how" help:"Keep workers of these names drained through restarts too."`
	Undo     bool          `xor:"how" help:"Let the workers take rooms again."`
}

func (c *workersDrainCommand) Run(ctx context.Context, parent *workersCommand) error {
	method, verb := http.MethodPut, "drain"
	if c.Undo {
		method = http.MethodDelete
	} else if c.Cordon {
		verb = "cordon"
	}
	var chosen adminpb.Workers
	var absent error
	for _, name := range c.Names {
		var named adminpb.Workers
		err := parent.call(ctx, method, admin.Path("workers", name, verb), nil, &named)
		switch refusal, _ := errors.AsType[*admin.Error](err); {
		case refusal != nil && refusal.Status == http.StatusNotFound:
			absent = errors.Join(absent, err)
		case err != nil:
			return errors.Join(absent, err)
		case c.Cordon && len(named.GetWorkers()) == 0:
			absent = errors.Join(absent, fmt.Errorf("no live worker is named %q; any that starts under that name is cordoned until --undo", name))
		}
		chosen.Workers = append(chosen.Workers, named.GetWorkers()...)
	}
	switch {
	case absent != nil && len(chosen.GetWorkers()) == 0:
		return absent
	case c.Undo:
		return errors.Join(parent.showWorkers(&chosen), absent)
	}
	return errors.Join(c.await(ctx, parent, &chosen), absent)
}

// await reports progress until the workers are empty. It rides out a store
// outage, as the drain does.
func (c *workersDrainCommand) await(ctx context.Context, parent *workersCommand, chosen *adminpb.Workers) error {
	deadline := time.Now().Add(c.Deadline)
	for reported := ""; ; {
		var list adminpb.Workers
		err := parent.call(ctx, http.MethodGet, admin.Path("workers"), nil, &list)
		list.Workers = slices.DeleteFunc(list.Workers, func(w *adminpb.Worker) bool {
			return !slices.ContainsFunc(chosen.GetWorkers(), func(one *adminpb.Worker) bool { return one.GetId() == w.GetId() })
		})
		var rooms, participants uint32
		var waiting string
		for _, w := range list.GetWorkers() {
			if w.GetState() == admin.Ready {
				return fmt.Errorf("the drain of %s was undone", w.GetName())
			}
			rooms, participants = rooms+w.GetRooms(), participants+w.GetParticipants()
			waiting = cmp.Or(waiting, w.GetWaiting())
		}
		progress := fmt.Sprintf("%d rooms with %d participants left", rooms, participants)
		if waiting != "" {
			progress += ", waiting because " + waiting
		}
		switch {
		case ctx.Err() != nil:
			return errors.New("stopped waiting; the drain goes on until --undo")
		case err != nil:
			progress = err.Error()
		case rooms == 0:
			return parent.showWorkers(&list)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the drain missed its deadline of %v, and goes on until --undo: %s", c.Deadline, progress)
		}
		if progress != reported {
			reported = progress
			fmt.Fprintln(os.Stderr, "draining:", progress)
		}
		time.Sleep(drainPoll)
	}
}
