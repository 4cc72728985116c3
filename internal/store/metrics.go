package store

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/store/lead"
	"github.com/lanternwork/lantern/proto/logpb"
)

var (
	metrics = promauto.With(prometheus.WrapRegistererWithPrefix("lantern_store_", prometheus.DefaultRegisterer))
	seconds = prometheus.ExponentialBuckets(0.0005, 2, 14)

	roomsHeld      = gauge("rooms", "Rooms in this node's copy of the shard.")
	roomBytes      = gauge("room_bytes", "Bytes of those rooms' snapshots and records.")
	leadingNow     = gauge("leading", "1 while this node runs the log service.")
	unassigned     = gauge("rooms_homeless", "Rooms that are waiting for an owner.")
	quarantined    = gauge("rooms_quarantined", "Rooms that keep killing their owners.")
	guarded        = gauge("guarded", "1 while a mass silence or an outage makes verdicts wait for the gateways.")
	tunnelsCarried = gauge("tunnels", "Links that this node carries to the leader, for processes that cannot reach it.")
	readsRefused   = counter("reads_refused_total", "Reads refused because too many large answers were waiting.")
	standbysSent   = counter("standbys_total", "Rooms sent to a likely successor because their owner was suspected.")
	standbysUsed   = counter("standbys_used_total", "Takeovers whose successor had been sent the room already.")
	terms          = counter("terms_total", "Fences that this node has committed.")
	trims          = counter("trims_total", "Compactions that this node has asked for.")
	entries        = counter("entries_total", "Log entries acknowledged.")
	commitBytes    = counter("commit_bytes_total", "Bytes of batches committed.")
	fenced         = counter("writes_fenced_total", "Writes refused for a stale epoch.")
	roomsRefused   = counter("rooms_refused_total", "New rooms refused because the fleet was full.")
	pushBacks      = counter("push_backs_total", "Times that a link had to wait for a full queue.")
	linksRefused   = counter("links_refused_total", "Links refused for their role, their shard or a forbidden message.")

	// eraNow has no series until it is known: a zero would look like an earlier era.
	eraNow = metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "era", Help: "When the store last lost its past, in seconds since 2026."}, nil)

	workers  = metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "workers", Help: "Workers that the leader knows."}, []string{"state"})
	verdicts = metrics.NewCounterVec(prometheus.CounterOpts{Name: "verdicts_total", Help: "Workers found failed or recovered."}, []string{"finding"})
	claims   = metrics.NewCounterVec(prometheus.CounterOpts{Name: "claims_total", Help: "Rooms given to an owner."}, []string{"why"})

	commitSeconds = histogram("commit_seconds", "From the start of a batch until it is committed and applied.")
	detectSeconds = histogram("detection_seconds", "From a failed worker's last heartbeat to the verdict.")
	claimSeconds  = histogram("claim_seconds", "From a verdict until the successors' rooms are sent.")
)

// Prometheus sees no increase in a series that begins with its first event.
func init() {
	for _, finding := range []placement.Finding{placement.Closed, placement.Silent, placement.CutOff, placement.Unreachable, placement.Recovered} {
		verdicts.WithLabelValues(string(finding))
	}
	for _, why := range []string{"created", "failed", "released", "drain", "quarantine", "impaired", "balance"} {
		claims.WithLabelValues(why)
	}
}

func gauge(name, help string) prometheus.Gauge {
	return metrics.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

func counter(name, help string) prometheus.Counter {
	return metrics.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

func histogram(name, help string) prometheus.Histogram {
	return metrics.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: seconds})
}

// recordRound counts and logs a round that took commit to commit, and then send to answer.
func recordRound(r *lead.Report, size int, commit, send time.Duration) {
	commitSeconds.Observe(commit.Seconds())
	commitBytes.Add(float64(size))
	entries.Add(float64(r.Entries))
	fenced.Add(float64(r.Fenced))
	roomsRefused.Add(float64(r.RoomsFull))
	standbysSent.Add(float64(r.StandbysSent))
	standbysUsed.Add(float64(r.StandbysUsed))
	readsRefused.Add(float64(r.ReadsRefused))

	for _, v := range r.Verdicts {
		verdicts.WithLabelValues(string(v.Finding)).Inc()
		if v.Finding == placement.Recovered {
			slog.Info("a failed worker is back, on probation", "worker", v.Worker.GetName(), "rooms", v.Rooms)
			continue
		}
		if v.Rooms > 0 {
			detectSeconds.Observe(v.Silence.Seconds())
			claimSeconds.Observe((commit + send).Seconds())
		}
		slog.Warn("a worker has failed", "worker", v.Worker.GetName(), "finding", v.Finding, "evidence", evidence(v), "witnesses", v.Observers,
			"rooms", v.Rooms, "participants", v.Participants, "silence", v.Silence, "commit", commit, "send", send)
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
	for _, room := range r.Abandoned {
		slog.Error("deleted a room, because every worker is too old to run it", "room", room)
	}
	for _, room := range r.Oversized {
		slog.Error("a room's log is full, so the room is claimed again, to be trimmed as it loads", "room", room)
	}
}

// evidence says what a verdict rests on. Its witnesses are the store nodes that have lost
// the worker, and only the last kind needs any.
func evidence(v placement.Verdict) string {
	switch {
	case v.Finding == placement.Unreachable:
		return "reports_of_reach"
	case v.Finding == placement.Silent && v.Silence < placement.FailAfter:
		return "observers_and_probes"
	}
	return "store_links"
}

func recordCensus(c placement.Census) {
	workers.WithLabelValues("serving").Set(float64(c.Serving))
	workers.WithLabelValues("draining").Set(float64(c.Draining))
	workers.WithLabelValues("failed").Set(float64(c.Failed))
	unassigned.Set(float64(c.Unassigned))
	quarantined.Set(float64(c.Quarantined))
	if c.Guarded {
		guarded.Set(1)
	} else {
		guarded.Set(0)
	}
}

// recordAbdication clears the figures that only a leader can keep true.
func recordAbdication() {
	leadingNow.Set(0)
	recordCensus(placement.Census{})
}
