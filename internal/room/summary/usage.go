package summary

import (
	"cmp"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A log cannot take every byte as it passes, so it takes a running total and a rate. After a crash that rate stands for what was not
// logged, until the standby's reading replaces it. An owner logs again whenever its forecast has become wrong. journal/usage.md has the options.
const (
	// A forecast is wrong when it misses by more than this share of the session's bytes, and by more than leastError.
	toleratedError, leastError = 0.004, 4000
	// idleRate, in bytes a second, is more than the reports of somebody who has no media. Those alone are not worth a write.
	idleRate = 1000
)

// sumUsage takes two parts of a session in their order.
func sumUsage(a, b *logpb.Usage) *logpb.Usage {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return &logpb.Usage{
		Uplink: a.Uplink + b.Uplink, Downlink: a.Downlink + b.Downlink, Estimated: a.Estimated + b.Estimated,
		FromMs: cmp.Or(b.FromMs, a.FromMs), ToMs: b.ToMs, UplinkRate: b.UplinkRate, DownlinkRate: b.DownlinkRate,
	}
}

// Replay returns a session's tally, which may be nil, after one from a log of some version.
func Replay(before, logged *logpb.Tally, logVersion uint32) *logpb.Tally {
	sum, total := Sum(before, logged), logged.GetUsage()
	if total != nil && logVersion >= version.RunningTotals { //mutant:total-replaces
		sum.Usage = sumUsage(&logpb.Usage{FromMs: before.GetUsage().GetFromMs()}, total)
	}
	return sum
}

// ToLog returns the meter's total as the log takes it after an earlier one, which may be nil. A log of version 6 takes only the increase.
func (m *Meter) ToLog(logged *logpb.Usage, logVersion uint32) *logpb.Usage {
	u := m.Total()
	if u.FromMs == logged.GetFromMs() {
		u.FromMs = 0
	}
	if logVersion < version.RunningTotals {
		u.Uplink, u.Downlink, u.Estimated = u.Uplink-logged.GetUplink(), u.Downlink-logged.GetDownlink(), 0
	}
	return u
}

func forecast(logged *logpb.Usage, untilMs int64) Bytes {
	return BytesIn(logged, time.Duration(max(untilMs-logged.GetToMs(), 0))*time.Millisecond)
}

// BytesIn returns what passes in some time at the rates of a count.
func BytesIn(u *logpb.Usage, length time.Duration) Bytes {
	return Bytes{uint64(float64(u.GetUplinkRate()) * length.Seconds()), uint64(float64(u.GetDownlinkRate()) * length.Seconds())}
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

// ForecastIsWrong reports whether a crash would now give a bad estimate, or keep one that a reading has replaced.
func (m *Meter) ForecastIsWrong(logged *logpb.Usage) bool {
	misses := func(counted, expected, rate uint64) bool {
		miss := math.Abs(float64(counted) - float64(expected))
		matters := expected > counted || rate >= idleRate
		return matters && miss > max(toleratedError*float64(counted), leastError)
	}
	expected := forecast(logged, m.to.Milliseconds())
	expected.Add(Bytes{logged.GetUplink(), logged.GetDownlink()})
	return m.estimated != logged.GetEstimated() ||
		misses(m.total.Uplink, expected.Uplink, m.rate.Uplink) || misses(m.total.Downlink, expected.Downlink, m.rate.Downlink)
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
