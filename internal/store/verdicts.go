package store

import (
	"log/slog"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lanternwork/lantern/internal/health"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/shardlist"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/logpb"
)

var (
	unassigned  = gauge("rooms_homeless", "Rooms that are waiting for an owner.")
	quarantined = gauge("rooms_quarantined", "Rooms that keep killing their owners.")
	guarded     = gauge("guarded", "1 while a mass silence or an outage makes verdicts wait for the gateways.")
	sidelined   = gauge("workers_sidelined", "Serving workers that are kept empty because they are sick.")
	fleetLoad   = gauge("fleet_load", "The serving workers' load after the loss that is planned for. Rooms are refused from 0.7, and joins from 0.8, unless workers have just left.")
	suspicions  = counter("suspicions_total", "Times that a worker's observers lost its heartbeats. Most end with an answer to a probe.")

	workers  = metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "workers", Help: "Workers that the leader knows."}, []string{"state"})
	needed   = metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "workers_needed", Help: "How many workers the present calls need, with the reserve: for a cell, or with none for the whole fleet. It is the signal for an autoscaler."}, []string{"cell"})
	verdicts = metrics.NewCounterVec(prometheus.CounterOpts{Name: "verdicts_total", Help: "Workers found failed or recovered."}, []string{"finding"})
	claims   = metrics.NewCounterVec(prometheus.CounterOpts{Name: "claims_total", Help: "Rooms given to an owner."}, []string{"why"})

	detectSeconds = histogram("detection_seconds", "From a failed worker's last heartbeat to the verdict.")
	claimSeconds  = histogram("claim_seconds", "From a verdict until the successors' rooms are sent.")
)

// Prometheus sees no increase in a series that begins with its first event.
func init() {
	needed.WithLabelValues("")
	for _, finding := range []health.Finding{health.Closed, health.Silent, health.CutOff, health.Unreachable, health.Recovered} {
		verdicts.WithLabelValues(string(finding))
	}
	for _, why := range placement.Whys {
		claims.WithLabelValues(why)
	}
}

// recordPlan counts and logs the placer's part of a round.
func recordPlan(r *lead.Report, commit, send time.Duration) {
	for _, v := range r.Verdicts {
		recordVerdict(v, commit, send)
	}
	for i, move := range r.Moves {
		claims.WithLabelValues(move.Why).Inc()
		if claim := r.Claims[i]; move.Cause == logpb.Claim_CAUSE_CREATED {
			slog.Debug("created a room", "room", move.Room, "worker", move.To.GetName(), "epoch", claim.GetEpoch())
		} else {
			slog.Info("moved a room", "room", move.Room, "why", move.Why, "from", claim.GetPrevious().GetName(),
				"to", move.To.GetName(), "epoch", claim.GetEpoch(), "commit", commit)
		}
	}
	for _, room := range r.Quarantined {
		slog.Error("a room keeps killing its owners, and now runs alone", "room", room)
	}
	for _, full := range r.Filled {
		slog.Warn("a worker refuses joins", "worker", full.Worker.GetName(), "load", float32(full.Load), "fleet_load", float32(full.FleetLoad), "jammed", full.Jammed)
	}
	for _, stall := range r.Stalled {
		slog.Warn("a drain is waiting", "worker", stall.Worker.GetName(), "because", stall.Why)
	}
}

func recordVerdict(v health.Verdict, commit, send time.Duration) {
	verdicts.WithLabelValues(string(v.Finding)).Inc()
	if v.Finding == health.Recovered {
		slog.Info("a failed worker is back, on probation", "worker", v.Worker.GetName(), "rooms", v.Rooms)
		return
	}
	if v.Rooms > 0 {
		detectSeconds.Observe(v.Silence.Seconds())
		claimSeconds.Observe((commit + send).Seconds())
	}
	details := []any{
		"worker", v.Worker.GetName(), "finding", v.Finding, "evidence", evidence(v), "witnesses", v.Observers,
		"rooms", v.Rooms, "participants", v.Participants, "silence", v.Silence, "commit", commit, "send", send,
	}
	if v.Slow != "" {
		details = append(details, "slow_because", v.Slow)
	}
	slog.Warn("a worker has failed", details...)
}

// evidence says what a verdict rests on. Its witnesses are the store nodes that have lost
// the worker, and only the last kind needs any.
func evidence(v health.Verdict) string {
	switch {
	case v.Finding == health.Unreachable:
		return "reports_of_reach"
	case v.Finding == health.Silent && v.Silence < health.FailAfter:
		return "observers_and_probes"
	}
	return "store_links"
}

// neededIn is the cell that needed has a series for, beside the one with no cell.
var neededIn atomic.Uint32

func recordNeed(c placement.Census) {
	if before := neededIn.Swap(uint32(c.Cell)); before != uint32(c.Cell) {
		needed.DeleteLabelValues(strconv.Itoa(int(before)))
	}
	if c.Cell != shardlist.EveryCell {
		needed.WithLabelValues(strconv.Itoa(int(c.Cell))).Set(float64(c.Needed))
	}
	needed.WithLabelValues("").Set(float64(c.NeededByAll))
}

func recordCensus(c placement.Census) {
	workers.WithLabelValues("serving").Set(float64(c.Serving))
	workers.WithLabelValues("draining").Set(float64(c.Draining))
	workers.WithLabelValues("failed").Set(float64(c.Failed))
	workers.WithLabelValues("borrowed").Set(float64(c.Borrowed))
	unassigned.Set(float64(c.Unassigned))
	quarantined.Set(float64(c.Quarantined))
	sidelined.Set(float64(c.Sidelined))
	recordNeed(c)
	fleetLoad.Set(c.Load)
	if c.Guarded {
		guarded.Set(1)
	} else {
		guarded.Set(0)
	}
}
