// Package summary says how somebody's call has gone. Owners measure a session in
// tallies, which add up in the room's log, and find the cause of each freeze that its client reports.
package summary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const maxPaths, maxListed = 4, 5

// MaxDevice is in bytes.
const MaxDevice = 120

// Sum returns the tally of two parts of a session, of which either may be nil. It changes neither.
func Sum(a, b *logpb.Tally) *logpb.Tally {
	return &logpb.Tally{
		MeasuredMs:    a.GetMeasuredMs() + b.GetMeasuredMs(),
		UplinkPackets: a.GetUplinkPackets() + b.GetUplinkPackets(), UplinkLost: a.GetUplinkLost() + b.GetUplinkLost(),
		DownlinkPackets: a.GetDownlinkPackets() + b.GetDownlinkPackets(), DownlinkLost: a.GetDownlinkLost() + b.GetDownlinkLost(),
		RoundTripSumMs: a.GetRoundTripSumMs() + b.GetRoundTripSumMs(), RoundTrips: a.GetRoundTrips() + b.GetRoundTrips(),
		Reconnects: a.GetReconnects() + b.GetReconnects(),
		FairMs:     a.GetFairMs() + b.GetFairMs(), PoorMs: a.GetPoorMs() + b.GetPoorMs(), AwayMs: a.GetAwayMs() + b.GetAwayMs(),

		LongestRoundTripMs:  max(a.GetLongestRoundTripMs(), b.GetLongestRoundTripMs()),
		LongestHandoffGapMs: max(a.GetLongestHandoffGapMs(), b.GetLongestHandoffGapMs()),
		LastReport:          max(a.GetLastReport(), b.GetLastReport()),
		Relayed:             a.GetRelayed() || b.GetRelayed(),
		Device:              cmp.Or(a.GetDevice(), b.GetDevice()),
		Paths:               WithPaths(a.GetPaths(), b.GetPaths()...),
		Freezes:             sumFreezes(a.GetFreezes(), b.GetFreezes()),
		Usage:               sumUsage(a.GetUsage(), b.GetUsage()),
	}
}

// Unlogged returns what must be added to a session's logged tally, which may be nil, to make a later total. It leaves out the bytes.
func Unlogged(logged, total *logpb.Tally) *logpb.Tally {
	if logged == nil {
		logged = &logpb.Tally{}
	}
	t := proto.CloneOf(total)
	t.MeasuredMs -= logged.MeasuredMs
	t.UplinkPackets, t.UplinkLost = t.UplinkPackets-logged.UplinkPackets, t.UplinkLost-logged.UplinkLost
	t.DownlinkPackets, t.DownlinkLost = t.DownlinkPackets-logged.DownlinkPackets, t.DownlinkLost-logged.DownlinkLost
	t.RoundTripSumMs, t.RoundTrips = t.RoundTripSumMs-logged.RoundTripSumMs, t.RoundTrips-logged.RoundTrips
	t.FairMs, t.PoorMs, t.AwayMs = t.FairMs-logged.FairMs, t.PoorMs-logged.PoorMs, t.AwayMs-logged.AwayMs
	t.Reconnects -= logged.Reconnects
	if t.LongestHandoffGapMs == logged.LongestHandoffGapMs {
		t.LongestHandoffGapMs = 0
	}
	t.Freezes, t.Usage = unloggedFreezes(logged.Freezes, t.Freezes), nil
	return t
}

// unloggedFreezes changes the total. The longest stay in it, since a sum lists none twice.
func unloggedFreezes(logged, total *signalpb.Freezes) *signalpb.Freezes {
	if proto.Equal(logged, total) {
		return nil
	}
	for _, before := range logged.GetByCause() {
		for _, now := range total.GetByCause() {
			if now.Cause == before.Cause {
				now.Count, now.TotalMs = now.Count-before.Count, now.TotalMs-before.TotalMs
			}
		}
	}
	return total
}

// WithPaths returns a list of paths with any that are new, while there is room.
func WithPaths(paths []string, more ...string) []string {
	for _, path := range more {
		if path != "" && len(paths) < maxPaths && !slices.Contains(paths, path) {
			paths = append(slices.Clip(paths), path)
		}
	}
	return paths
}

func sumFreezes(a, b *signalpb.Freezes) *signalpb.Freezes {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	sum := &signalpb.Freezes{ByCause: slices.Clone(a.ByCause)}
	for _, more := range b.ByCause {
		if i := slices.IndexFunc(sum.ByCause, func(t *signalpb.FreezeTotal) bool { return t.Cause == more.Cause }); i < 0 {
			sum.ByCause = append(sum.ByCause, more)
		} else {
			sum.ByCause[i] = &signalpb.FreezeTotal{Cause: more.Cause, Count: sum.ByCause[i].Count + more.Count, TotalMs: sum.ByCause[i].TotalMs + more.TotalMs}
		}
	}
	slices.SortStableFunc(sum.ByCause, func(x, y *signalpb.FreezeTotal) int { return cmp.Compare(y.TotalMs, x.TotalMs) })
	all := slices.Concat(a.Longest, b.Longest)
	slices.SortStableFunc(all, func(x, y *signalpb.Freeze) int { return cmp.Compare(y.LengthMs, x.LengthMs) })
	for _, f := range all {
		same := func(listed *signalpb.Freeze) bool {
			return listed.Cause == f.Cause && spanOf(listed).overlap(spanOf(f)) > 0
		}
		if len(sum.Longest) < maxListed && !slices.ContainsFunc(sum.Longest, same) {
			sum.Longest = append(sum.Longest, f)
		}
	}
	return sum
}

func spanOf(f *signalpb.Freeze) Span {
	from := time.Duration(f.Began.AsTime().UnixNano())
	return Span{from, from + time.Duration(f.LengthMs)*time.Millisecond}
}

// Of returns the summary of a session until now, from all that has been measured of it. That may be nil.
func Of(m *logpb.Member, total *logpb.Tally, now time.Duration) *signalpb.Summary {
	t := cmp.Or(total, &logpb.Tally{})
	s := &signalpb.Summary{
		Participant: m.Participant.GetId(), Identity: m.Participant.GetIdentity(), Seconds: seconds(t.MeasuredMs),
		Device: t.Device, Paths: t.Paths, Relayed: t.Relayed, Reconnects: t.Reconnects, Drains: m.Drains, Crashes: m.Crashes,
		Uplink: traffic(t.UplinkPackets, t.UplinkLost), Downlink: traffic(t.DownlinkPackets, t.DownlinkLost),
		FairSeconds: seconds(t.FairMs), PoorSeconds: seconds(t.PoorMs), AwaySeconds: seconds(t.AwayMs),
		Usage: usage(t.Usage),
	}
	if joinedUs := cmp.Or(m.JoinedUs, m.Credentials.GetAskedUs()); joinedUs != 0 {
		lengthMs := uint64(max(now.Microseconds()-joinedUs, 0) / 1000)
		s.Joined, s.Seconds = timestamppb.New(time.UnixMilli(joinedUs/1000)), seconds(lengthMs)
		s.UnmeasuredSeconds = uint32((lengthMs - min(t.MeasuredMs, lengthMs)) / 1000)
	}
	if t.RoundTrips > 0 {
		s.RoundTripMs, s.LongestRoundTripMs = new(uint32(t.RoundTripSumMs/uint64(t.RoundTrips))), &t.LongestRoundTripMs
	}
	if t.LongestHandoffGapMs > 0 {
		s.LongestHandoffGapMs = &t.LongestHandoffGapMs
	}
	if m.Credentials.GetTransport().GetReportsFreezes() {
		s.Freezes = cmp.Or(t.Freezes, &signalpb.Freezes{})
	}
	return s
}

func seconds(ms uint64) uint32 { return uint32((ms + 500) / 1000) }

func traffic(packets uint64, lost int64) *signalpb.Traffic {
	if packets == 0 {
		return nil
	}
	return &signalpb.Traffic{Packets: uint32(min(packets, math.MaxUint32)), Loss: min(float32(max(lost, 0))/float32(packets), 1)}
}

// WorstFirst sorts summaries by their time in trouble, and keeps only so many of them whole.
func WorstFirst(all []*signalpb.Summary, whole int) []*signalpb.Summary {
	troubleMs := func(s *signalpb.Summary) int64 {
		ms := 1000 * int64(s.FairSeconds+s.PoorSeconds+s.AwaySeconds)
		for _, total := range s.Freezes.GetByCause() {
			ms += int64(total.TotalMs)
		}
		return ms
	}
	slices.SortStableFunc(all, func(a, b *signalpb.Summary) int { return cmp.Compare(troubleMs(b), troubleMs(a)) })
	for i := whole; i < len(all); i++ {
		all[i] = ForBilling(all[i])
	}
	return all
}
