package owner

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A store is usually back sooner than a rush is over.
const retryAfterMs, rushRetryAfterMs = 500, 2000

var (
	refusals = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "refusals_total", Help: "Joins and changes turned away for want of capacity or of a store, by reason.",
	}, []string{"reason"})

	refusedNoQuorum   = refusals.WithLabelValues("no_quorum")
	refusedCutOff     = refusals.WithLabelValues("store_unreachable")
	refusedBacklog    = refusals.WithLabelValues("store_backlog")
	refusedOwnerBusy  = refusals.WithLabelValues("owner_busy")
	refusedJoinQueue  = refusals.WithLabelValues("join_queue")
	refusedFull       = refusals.WithLabelValues("full")
	refusedRoomRate   = refusals.WithLabelValues("room_rate")
	refusedRoomSize   = refusals.WithLabelValues("room_size")
	refusedStoreSpace = refusals.WithLabelValues("store_space")
	intakeOverflows   = refusals.WithLabelValues("owner_queue")
)

func unavailable(reason prometheus.Counter, why string) *signalpb.Error {
	reason.Inc()
	return &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: why, RetryAfterMs: retryAfterMs}
}

func crowded() *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_UNAVAILABLE, Message: "too many people are joining at once", RetryAfterMs: rushRetryAfterMs}
}

func full() *signalpb.Error {
	refusedFull.Inc()
	return &signalpb.Error{Code: signalpb.Error_CODE_FULL, Message: "the servers are too busy to take more people", RetryAfterMs: rushRetryAfterMs}
}

func countLackOfSpace(refusal *signalpb.Error) {
	if refusal.Code == signalpb.Error_CODE_FULL {
		refusedStoreSpace.Inc()
	} else {
		refusedRoomSize.Inc()
	}
}

func invalid(why string) *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_INVALID, Message: why}
}

func gone(why string) *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_GONE, Message: why}
}

func rejoin(why string) *signalpb.Error {
	return &signalpb.Error{Code: signalpb.Error_CODE_REJOIN, Message: why}
}

func recordsGone() *signalpb.Error { return rejoin("the log no longer reaches back to that position") }

func retiredKey() *signalpb.Error {
	return rejoin("a message that was missed is sealed under a retired key")
}

// closed is the last message on a client's connection.
func closed(epoch uint64, reason *signalpb.Error) *clusterpb.FromWorker {
	m := &signalpb.ServerMessage{Epoch: epoch, Kind: &signalpb.ServerMessage_Closed{Closed: reason}}
	return &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Message{Message: m}}
}
