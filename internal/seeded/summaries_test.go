package seeded

import (
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/summary"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func (r *Room) loggedEntries() (all []*logpb.Entry) {
	for i, record := range r.records {
		all = append(all, orPanic(room.EntryOf(uint64(i+1), record)))
	}
	return all
}

func TestASummaryHasTheWholeSessionThroughADrainAndCrashes(t *testing.T) {
	t.Parallel()
	w := New(1, room.Open(room.Version).GetOpened())
	w.Run(10 * second)
	r := w.Rooms[0]
	viewer := r.Clients[0]
	var reports []*signalpb.FreezeReport
	// Each report repeats all the earlier ones.
	froze := func(length time.Duration) {
		reports = append(reports, &signalpb.FreezeReport{Number: uint32(len(reports) + 1), Track: viewer.watching, LengthMs: uint32(length / ms)})
		viewer.conn.Send(&signalpb.ClientMessage{Kind: &signalpb.ClientMessage_Report{Report: &signalpb.Report{Freezes: reports, Path: fmt.Sprint("path ", len(reports))}}})
	}
	cutOff := func(c *Client, length time.Duration) {
		c.transport.cutOffFrom = r.Owner()
		for _, each := range r.Clients {
			each.trouble(length)
		}
		w.Run(length)
		c.transport.cutOffFrom = nil
		w.Run(100 * ms)
		froze(length)
	}
	cutOff(viewer.watches, 3*second)
	w.Run(15 * second)
	r.Owner().Kill()
	w.Run(second)
	froze(second)
	w.Run(5 * second)
	froze(400 * ms)
	w.Run(100 * ms)
	r.Owner().Drain()
	w.Run(5 * second)
	r.crash()
	member := r.replay(uint64(len(r.records))).Member(viewer.id)
	s := summary.Of(member, member.Tally, time.Duration(member.JoinedUs)*time.Microsecond+w.Now)

	w.Verdict(t)
	var totals []string
	for _, total := range s.GetFreezes().GetByCause() {
		totals = append(totals, fmt.Sprintln(total.Cause, total.Count, total.TotalMs))
	}
	expect(t, "the freezes", fmt.Sprint(totals), "[sender 1 3000\n handoff 1 1000\n unknown 1 400\n]")
	expect(t, "the sender", s.GetFreezes().GetLongest()[0].Sender, viewer.watches.name)
	expect(t, "the handoffs and paths", fmt.Sprint(s.Drains, s.Crashes, s.Paths), "1 2 [path 1 path 2 path 3]")
	if s.Seconds < 40 || s.UnmeasuredSeconds == 0 || s.UnmeasuredSeconds > s.Seconds/2 || s.Uplink == nil {
		t.Errorf("the summary is %v", s)
	}
}

func TestACalmCallsTalliesAreASmallPartOfItsLog(t *testing.T) {
	t.Parallel()
	w := New(1, room.Open(room.Version).GetOpened())
	w.chatty = false
	const length = 5 * time.Minute
	w.Run(length)
	r, tallies, all := w.Rooms[0], 0, 0
	for _, entry := range r.loggedEntries() {
		all += proto.Size(entry)
		if entry.GetTallies() != nil {
			tallies += proto.Size(entry)
		}
	}
	member := r.replay(uint64(len(r.records))).Member(r.Clients[0].id)
	t.Logf("tallies are %d of %d bytes for %d people, and %d of a member's %d in a snapshot", tallies, all, len(r.Clients), proto.Size(member.Tally), proto.Size(member))
	if tallies == 0 || tallies > len(r.Clients)*int(length/second) {
		t.Error("want some, and under a byte a second for each person")
	}
}

func TestTheSummaryOfSomebodyWhoVanishedSaysSoAndBoundsHerReports(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("ada")
		admission.Transport.ReportsFreezes = true
		d.join(d.admission("bob"))
		ada := d.join(admission)
		d.w.Run(2 * second)
		wild := []*signalpb.FreezeReport{{Number: 1, LengthMs: 1000, AgeMs: math.MaxUint32}}
		for number := range uint32(5000) {
			wild = append(wild, &signalpb.FreezeReport{Number: number, Track: number, LengthMs: math.MaxUint32})
		}
		ada.link.Send(&clusterpb.ToWorker{Session: ada.id, Kind: &clusterpb.ToWorker_Report{Report: &signalpb.Report{Freezes: wild}}})
		ada.hangUp()
		d.w.Run(owner.ResumeWindow + 5*second)
		var s *signalpb.Summary
		for _, record := range d.log().Records {
			if entry := orPanic(room.EntryOf(0, record)); entry.Event.GetLeft() != nil {
				s = entry.Summaries[0]
			}
		}
		if totals := s.GetFreezes().GetByCause(); !s.GetVanished() || s.AwaySeconds < 20 || s.Downlink != nil || len(totals) != 1 || totals[0].Count != 1 || totals[0].TotalMs > 3000 {
			t.Errorf("the summary is %v", s)
		}
	})
}
