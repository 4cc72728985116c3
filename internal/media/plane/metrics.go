package plane

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/internal/media/forward"
	"github.com/lanternwork/lantern/internal/udp"
)

const metricPrefix = "lantern_worker_"

var (
	packetsReceived     = counter("packets_received_total", "Authentic SRTP and SRTCP packets.")
	packetsRejected     = counter("packets_rejected_total", "Forged or replayed packets from addresses that passed STUN.")
	packetsThrottled    = counter("packets_throttled_total", "Authentic packets dropped because their sender was over its limits.")
	packetsSent         = counter("packets_sent_total", "SRTP packets, with retransmissions and padding.")
	packetsResent       = counter("packets_resent_total", "Retransmissions to subscribers.")
	keyframeRequests    = counter("keyframe_requests_total", "Keyframe requests to publishers.")
	packetsFromFailover = counter("packets_fetched_total", "Packets that had gone to a failed worker, and that their publishers sent again.")
	slotsResumed        = counter("slots_resumed_total", "Slots that went on from where a failed worker stopped, with no keyframe or lost sound.")
	ssrcChanges         = counter("slots_rolled_total", "Slots moved to a fresh SSRC.")
	overloads           = counter("downlink_overloads_total", "Times that a subscriber's link delivered less than it was sent.")
	sendDrops           = counter("datagrams_dropped_total", "Datagrams that the kernel refused to send.")
	stalls              = counter("stalls_total", "Times that the loops found they had not run for the failure timeout.")
	discards            = counter("input_discards_total", "Times that all of a socket's unread input was dropped, as the worker was too far behind.")
	receiveDrops        = counter("datagrams_overflowed_total", "Arriving datagrams that were dropped, as a socket's buffer or a room's inbox was full.")
	strayDrops          = counter("datagrams_stray_total", "Arriving datagrams that were dropped, as they were for nobody.")
	nominations         = counter("nominations_total", "Transports that were taken over by an ICE pair that this worker had kept as their standby.")

	detoursOpen = promauto.NewGauge(prometheus.GaugeOpts{
		Name: metricPrefix + "detours", Help: "Clients whose media this worker passes on, since they cannot reach their room's owner.",
	})
	standbyTransports = promauto.NewGauge(prometheus.GaugeOpts{
		Name: metricPrefix + "standby_transports", Help: "Transports with which this worker keeps an ICE pair, as their room's standby.",
	})
	_ = promauto.NewCounterFunc(prometheus.CounterOpts{
		Name: metricPrefix + "send_queue_drops_total", Help: "UDP sends that found a queue full, of any process in the worker's network namespace.",
	}, udp.QueueDrops)
	sheds = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "sheds_total", Help: "Steps of video that were shed, by reason: a room's cap, its own backlog, an offender, a newcomer, or all loops.",
	}, []string{"reason"})
	mediaBytes = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "media_bytes_total", Help: "Bytes on the media ports, with IP and UDP headers, by direction: in or out.",
	}, []string{"direction"})
	bytesIn, bytesOut = mediaBytes.WithLabelValues("in"), mediaBytes.WithLabelValues("out")
	resumeSeconds     = promauto.NewHistogram(prometheus.HistogramOpts{
		Name: metricPrefix + "resume_seconds", Help: "From telling a client of its new owner to its first ICE check, or to its answer to a nomination.",
		Buckets: []float64{.002, .005, .01, .025, .05, .1, .15, .25, .4, .6, .85, 1.25, 2, 5},
	})
)

func counter(name, help string) prometheus.Counter {
	return promauto.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
}

func observeMedia(c forward.Counts) {
	packetsReceived.Add(float64(c.Received))
	packetsRejected.Add(float64(c.Rejected))
	packetsThrottled.Add(float64(c.Throttled))
	packetsSent.Add(float64(c.Sent))
	packetsResent.Add(float64(c.Retransmitted))
	keyframeRequests.Add(float64(c.KeyframeRequests))
	overloads.Add(float64(c.Overloads))
	packetsFromFailover.Add(float64(c.FromFailover))
	slotsResumed.Add(float64(c.Resumed))
	ssrcChanges.Add(float64(c.SSRCChanges))
}
