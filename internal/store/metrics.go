package store

import (
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/store/lead"
)

var (
	metrics = promauto.With(prometheus.WrapRegistererWithPrefix("lantern_store_", prometheus.DefaultRegisterer))
	seconds = prometheus.ExponentialBuckets(0.0005, 2, 14)

	roomsHeld      = gauge("rooms", "Rooms' logs in this node's copy of the shard, those of ended meetings too.")
	roomBytes      = gauge("room_bytes", "Bytes of those rooms' snapshots and records, and of saved rooms.")
	savedRooms     = gauge("saved_rooms", "Rooms whose settings outlast their meetings.")
	memoryUse      = gauge("room_memory_ratio", "At the leader: the share that rooms take of the memory that they may.")
	savedUse       = gauge("saved_room_space_ratio", "At the leader: the share that saved rooms take of the space that they may.")
	shortage       = gauge("shortage", "At the leader: for lack of disk space or memory, 1 refuses heavy senders, 2 new rooms too, and 3 all but what calls need.")
	leadingNow     = gauge("leading", "1 while this node runs the log service.")
	tunnelsCarried = gauge("tunnels", "Links that this node carries to the leader, for processes that cannot reach it.")
	writeGapNow    = gauge("write_gap_seconds", "How far apart the leader asks each worker to space its writes.")
	writesWaiting  = gauge("writes_waiting", "Writes that wait for a place in a batch.")
	callsWaiting   = gauge("calls_waiting", "Calls that wait for the leader's next round.")
	bulkWaiting    = gauge("bulk_waiting_bytes", "Bytes of logs, lists and directories that wait to be sent.")
	readsRefused   = counter("reads_refused_total", "Reads refused because too many large answers were waiting.")
	standbysSent   = counter("standbys_total", "Rooms sent to a likely successor because their owner was suspected.")
	standbysUsed   = counter("standbys_used_total", "Takeovers whose successor had been sent the room already.")
	terms          = counter("terms_total", "Fences that this node has committed.")
	trims          = counter("trims_total", "Trims of the log that this node has asked for.")
	entries        = counter("entries_total", "Log entries acknowledged.")
	commitBytes    = counter("commit_bytes_total", "Bytes of batches committed.")
	fenced         = counter("writes_fenced_total", "Writes refused for a stale epoch.")
	roomsRefused   = counter("rooms_refused_total", "New rooms refused because the fleet or the store was full.")
	takenBack      = counter("rooms_taken_back_total", "Rooms that their owners handed back after the log had lost some of them.")
	pushBacks      = counter("push_backs_total", "Times that a link had to wait for a full queue.")
	linksRefused   = counter("links_refused_total", "Links refused for their role, their shard or a forbidden message.")

	// eraNow has no series until it is known: a zero would look like an earlier era.
	eraNow = metrics.NewGaugeVec(prometheus.GaugeOpts{Name: "era", Help: "When the store last lost its past, in seconds since 2026."}, nil)

	commitSeconds = histogram("commit_seconds", "From the start of a batch until it is committed and applied.")
)

func gauge(name, help string) prometheus.Gauge {
	return metrics.NewGauge(prometheus.GaugeOpts{Name: name, Help: help})
}

func counter(name, help string) prometheus.Counter {
	return metrics.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
}

func histogram(name, help string) prometheus.Histogram {
	return metrics.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: seconds})
}

func recordSpace(plan lead.Space, u footprint, memoryLimit int64) {
	memoryUse.Set(float64(u.memory) / float64(memoryBudget(memoryLimit)))
	savedUse.Set(float64(u.saved) / float64(savedBudget(memoryLimit)))
	shortage.Set(float64(levelOfPlan(plan)))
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
	takenBack.Add(float64(r.TakenBack))

	recordPlan(r, commit, send)
	for _, room := range r.Unreturned {
		slog.Error("the log has lost some of a room, and its owner has not handed it back", "room", room)
	}
	for _, room := range r.Oversized {
		slog.Error("a room's log is full, so the room is claimed again, to be trimmed as it loads", "room", room)
	}
}

func recordQueues(writes, calls, bulkBytes int) {
	writesWaiting.Set(float64(writes))
	callsWaiting.Set(float64(calls))
	bulkWaiting.Set(float64(bulkBytes))
}

// recordAbdication clears the figures that only a leader can keep true.
func recordAbdication() {
	leadingNow.Set(0)
	writeGapNow.Set(0)
	recordQueues(0, 0, 0)
	recordSpace(lead.Space{}, footprint{}, baseMemory)
	recordCensus(placement.Census{})
}
