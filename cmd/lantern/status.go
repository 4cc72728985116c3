package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
)

type statusCommand struct {
	adminFlags `embed:""`
}

func (c *statusCommand) Run(ctx context.Context) error {
	var status adminpb.Status
	if err := c.call(ctx, http.MethodGet, admin.Path("status"), nil, &status); err != nil {
		return err
	}
	workers := status.GetWorkers()
	err := c.show(&status, func(row func(...any)) {
		row("Gateway", status.GetGateway()+when(status.GetBuild() != "", " ("+status.GetBuild()+")"))
		if status.GetUpgrade().GetVersion() != 0 {
			row("Version", describeVersion(status.GetUpgrade()))
		}
		row("Workers", fmt.Sprintf("%d ready, %d draining, %d failed", workers[admin.Ready], workers[admin.Draining], workers[admin.Failed])+
			when(workers[admin.Unheard] > 0, fmt.Sprintf(", %d unheard", workers[admin.Unheard])))
		row("Rooms", status.GetRooms())
		row("Participants", status.GetParticipants())
		row()
		row("SHARD", "LEADER", "TERM", "ERA", "ID", "NODES")
		for i, shard := range status.GetShards() {
			var nodes []string
			for _, node := range shard.GetNodes() {
				idle := shard.GetAvailable() && !node.GetVoting()
				nodes = append(nodes, node.GetName()+when(idle, " (not voting)")+when(!node.GetReachable(), " (unreachable)"))
			}
			if !shard.GetAvailable() {
				row(i, "unavailable", "", "", shard.GetId(), strings.Join(nodes, ", "))
				continue
			}
			row(i, shard.GetLeader(), shard.GetTerm(), shard.GetEra(), shard.GetId(), strings.Join(nodes, ", "))
		}
		if status.GetCells() {
			showCells(status.GetShards(), row)
		}
	})
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(status.GetShards(), func(shard *adminpb.Shard) bool { return !shard.GetAvailable() }):
		return errors.New("a store shard is unavailable, and the counts leave it out")
	case slices.ContainsFunc(status.GetShards(), (*adminpb.Shard).GetSealed):
		return errors.New("a change of shards is unfinished, so rooms are refused: repeat 'lantern shards set', with the new list to finish it or the old one to undo it")
	case slices.ContainsFunc(status.GetShards(), func(shard *adminpb.Shard) bool { return shard.GetPendingShards() > 0 }):
		return errors.New("a new shard is pending, and gets no rooms yet: restart every worker and gateway with it in --store. 'lantern shards set' names those that it waits for, or with the old list takes it out")
	case workers[admin.Ready] == 0:
		return errors.New("no worker is ready")
	}
	bare := func(shard *adminpb.Shard) bool { return shard.GetReadyWorkers() == 0 }
	if i := slices.IndexFunc(status.GetShards(), bare); i >= 0 && status.GetCells() {
		return fmt.Errorf("cell %d has no ready worker of its own: start some with --cell %d", i+1, i+1)
	}
	return nil
}

func showCells(shards []*adminpb.Shard, row func(...any)) {
	row()
	row("CELL", "ROOMS", "PARTICIPANTS", "READY WORKERS", "BORROWED", "ROOMS AWAY")
	for i, shard := range shards {
		if shard.GetAvailable() {
			row(i+1, shard.GetRooms(), shard.GetParticipants(), shard.GetReadyWorkers(), shard.GetBorrowedWorkers(), shard.GetRoomsAway())
		}
	}
}
