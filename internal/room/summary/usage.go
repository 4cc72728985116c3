package summary

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A log cannot take every byte as it passes, so it takes a count and a rate. After a crash that rate stands for what was not
// logged, until the standby's reading replaces it. An owner logs again whenever its forecast has become wrong. journal/usage.md has the options.
const (
	// A forecast is wrong when it misses by more than this share of the session's bytes, and by more than leastError.
	toleratedError, leastError = 0.004, 4000
	// idleRate, in bytes a second, is more than the reports of somebody who has no media. Those alone are not worth a write.
	idleRate = 1000
	// ratePeriod is about how far back a rate looks. A stream's first rate takes shortestSample.
	ratePeriod, shortestSample = 4 * time.Second, 500 * time.Millisecond
)

// Bytes are a person's, from her and to her.
type Bytes struct{ Uplink, Downlink uint64 }

// Add counts some more.
func (b *Bytes) Add(more Bytes) {
	b.Uplink, b.Downlink = b.Uplink+more.Uplink, b.Downlink+more.Downlink
}

// CountBytes adds the bytes of an interval to the part of a session that follows the logged one.
func CountBytes(logged, unlogged *logpb.Tally, more Bytes, interval Span) {
	before := cmp.Or(unlogged.Usage, logged.GetUsage())
	counted := &logpb.Usage{
		Uplink: more.Uplink, Downlink: more.Downlink, ToMs: interval.To.Milliseconds(),
		UplinkRate:   nextRate(before.GetUplinkRate(), more.Uplink, interval.length()),
		DownlinkRate: nextRate(before.GetDownlinkRate(), more.Downlink, interval.length()),
	}
	if before == nil {
		counted.FromMs = interval.From.Milliseconds()
	}
	unlogged.Usage = sumUsage(unlogged.Usage, counted)
}

func nextRate(rate, bytes uint64, elapsed time.Duration) uint64 {
	if rate >= idleRate {
		period := max(ratePeriod, elapsed).Seconds()
		return uint64(float64(rate)*(1-elapsed.Seconds()/period) + float64(bytes)/period)
	}
	// A stream may have begun, and the silence before it says nothing of its rate.
	if elapsed < shortestSample {
		return rate
	}
	return uint64(float64(bytes) / elapsed.Seconds())
}

// sumUsage takes two parts of a session in their order.
func sumUsage(a, b *logpb.Usage) *logpb.Usage {
	if a == nil || b == nil || b.Replaces {
		return cmp.Or(b, a)
	}
	return &logpb.Usage{
		Replaces: a.Replaces,
		Uplink:   a.Uplink + b.Uplink, Downlink: a.Downlink + b.Downlink, Estimated: a.Estimated + b.Estimated,
		FromMs: a.FromMs, ToMs: b.ToMs, UplinkRate: b.UplinkRate, DownlinkRate: b.DownlinkRate,
	}
}

// Whole returns a session's counts so far.
func Whole(logged, unlogged *logpb.Usage) *logpb.Usage { return sumUsage(logged, unlogged) }

// Settle has an unlogged part, which CountBytes has just added to, replace the session's counts and estimates.
// In their place come a crashed owner's reading, and the bytes that its successor has counted.
func Settle(unlogged *logpb.Tally, reading *logpb.Usage, since Bytes) {
	u := unlogged.Usage
	u.Uplink, u.Downlink, u.Estimated, u.FromMs = reading.Uplink+since.Uplink, reading.Downlink+since.Downlink, reading.Estimated, reading.FromMs
	u.Replaces = true //mutant:reading-replaces
}

func forecast(logged *logpb.Usage, untilMs int64) Bytes {
	seconds := float64(max(untilMs-logged.GetToMs(), 0)) / 1000
	return Bytes{uint64(float64(logged.GetUplinkRate()) * seconds), uint64(float64(logged.GetDownlinkRate()) * seconds)}
}

// ForecastIsWrong reports whether a crash would now give a bad estimate of what has not been logged.
func ForecastIsWrong(logged, unlogged *logpb.Usage) bool {
	misses := func(before, counted, expected, rate uint64) bool {
		miss := math.Abs(float64(counted) - float64(expected))
		matters := expected > counted || rate >= idleRate
		return matters && miss > max(toleratedError*float64(before+counted), leastError)
	}
	expected := forecast(logged, unlogged.GetToMs())
	return unlogged.GetReplaces() || misses(logged.GetUplink(), unlogged.GetUplink(), expected.Uplink, unlogged.GetUplinkRate()) ||
		misses(logged.GetDownlink(), unlogged.GetDownlink(), expected.Downlink, unlogged.GetDownlinkRate())
}

// AfterCrash adds an estimate of what an owner had not logged by when it last ran, which is 0 if that is not known.
// The result has no rates, so no later crash counts the same time again, or the time without an owner.
func AfterCrash(logged *logpb.Tally, lastRanMs int64) *logpb.Tally {
	if logged.GetUsage() == nil {
		return logged
	}
	lost := forecast(logged.Usage, lastRanMs)
	return Sum(logged, &logpb.Tally{Usage: &logpb.Usage{Uplink: lost.Uplink, Downlink: lost.Downlink, Estimated: lost.Uplink + lost.Downlink, ToMs: logged.Usage.ToMs}})
}

func usage(u *logpb.Usage) *signalpb.Usage {
	if u == nil {
		return nil
	}
	return &signalpb.Usage{
		UplinkBytes: u.Uplink, DownlinkBytes: u.Downlink, EstimatedBytes: u.Estimated,
		Since: timestamppb.New(time.UnixMilli(u.FromMs)),
	}
}

// ForBilling returns only what a summary says of who stayed, for how long, and with how many bytes.
func ForBilling(s *signalpb.Summary) *signalpb.Summary {
	return &signalpb.Summary{Participant: s.Participant, Identity: s.Identity, Joined: s.Joined, Seconds: s.Seconds, UnmeasuredSeconds: s.UnmeasuredSeconds, Usage: s.Usage, Brief: true}
}
