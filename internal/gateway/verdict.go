package gateway

import (
	"time"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// doubtFor covers the time by which workers' word on a shard may lag.
	doubtFor = 300 * time.Millisecond
	// holdFor is how long a gateway that may be in a minority refuses nothing. Its
	// clients move in that time if any gateway has the store.
	holdFor = 3 * time.Second
)

// verdict is what the gateway makes of a shard. From inside a partition, a store
// that is far away looks like one that is down, so the workers are the witnesses.
type verdict int32

const (
	shardAvailable verdict = iota
	// shardDown: most workers can be heard, and none has the shard. No other gateway
	// would do better, so this one stays ready, and refuses what it never passed on.
	shardDown
	// shardCutOff: a worker has the shard, or too few workers can be heard to tell.
	// The gateway is not ready, refuses nothing, and sends its clients elsewhere.
	shardCutOff
	// shardUnreachable: still too few can be heard, and clients that could move have
	// done so. The gateway refuses, without saying that the store is down.
	shardUnreachable
	// shardUncounted: a bare majority of a sample can be heard, and the rest of the fleet is being
	// dialled. Meanwhile the gateway stays ready, and refuses without saying that the store is down.
	shardUncounted
)

func (v verdict) String() string {
	return [...]string{"available", "down", "cut off from this gateway", "out of this gateway's reach", "down or out of this gateway's reach"}[v]
}

func (v verdict) refuses() bool { return v == shardDown || v.unsure() }
func (v verdict) unsure() bool  { return v == shardUnreachable || v == shardUncounted }

// reason explains a verdict other than shardAvailable to a client.
func (v verdict) reason() string {
	if v == shardDown {
		return "the store has no quorum"
	}
	return "this gateway cannot reach the store"
}

func (v verdict) refusal() *signalpb.Error {
	return session.Failure(signalpb.Error_CODE_UNAVAILABLE, "%s", v.reason())
}

// evidence is what the gateway knows of a shard at one moment.
type evidence struct {
	available bool
	// nodesHeard says that some store node answers, with or without a quorum.
	nodesHeard bool
	// synced says that the gateway has the shard's list of workers.
	synced bool
	// vouched says that a worker which can be heard has the shard.
	vouched bool
	// counting says that workers which have just been dialled count as heard, though they may be silent.
	counting bool
	// closeCall says that the counts are those of a sample, and too even to speak for the fleet.
	closeCall bool
	workerCounts
}

// workerCounts divides the fleet. A dead worker's machine has turned the gateway
// away, so that worker is not on the far side of a partition, as a silent one may be.
type workerCounts struct{ heard, silent, dead int }

func (c *workerCounts) add(link linkState) {
	switch {
	case link.dead:
		c.dead++
	case link.lost():
		c.silent++
	default:
		c.heard++
	}
}

func (c workerCounts) lost() int     { return c.silent + c.dead }
func (c workerCounts) allLost() bool { return c.heard == 0 && c.lost() > 0 }

// nearlyEven reports that a sample is within three standard deviations of half heard and half silent.
func (c workerCounts) nearlyEven() bool {
	lead := c.heard - c.silent
	return lead*lead < 9*(c.heard+c.silent)
}

// judge turns evidence about one shard into verdicts.
type judge struct {
	verdict verdict
	since   time.Time
	// doubted is when the gateway began to look like the only one without the shard.
	doubted time.Time
}

// abstain takes the place of weigh when the gateway has not been listening.
func (j *judge) abstain() { j.doubted = time.Time{} }

func (j *judge) weigh(now time.Time, e evidence) {
	if v := j.decide(now, e); v != j.verdict {
		j.verdict, j.since = v, now
	}
}

func (j *judge) decide(now time.Time, e evidence) verdict {
	if !e.available && (e.vouched || e.synced && e.allLost()) {
		if j.doubted.IsZero() {
			j.doubted = now
		}
		if now.Sub(j.doubted) < doubtFor {
			return j.verdict
		}
		return shardCutOff
	}
	j.doubted = time.Time{}
	switch {
	case e.available:
		return shardAvailable
	// Without a directory, the few workers that tickets have named are no sample of the fleet.
	case !e.synced && e.nodesHeard:
		return shardDown
	case !e.synced:
		return shardUnreachable
	case e.counting && e.heard > e.silent:
		return j.verdict
	case e.closeCall && e.heard > e.silent:
		return shardUncounted
	case e.silent == 0 || e.heard > e.silent:
		return shardDown
	case j.verdict == shardAvailable, j.verdict == shardCutOff && now.Sub(j.since) < holdFor:
		return shardCutOff
	}
	return shardUnreachable
}
