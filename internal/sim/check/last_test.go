package check_test

import (
	"bytes"
	"encoding/gob"
	"reflect"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/check"
	"github.com/lanternwork/lantern/internal/sim/scenario"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// sentFrom returns the report of a stage whose summary has come from another host.
func (s *stage) sentFrom(host int) *check.Report {
	var wire bytes.Buffer
	var part, all check.Summary
	s.must(gob.NewEncoder(&wire).Encode(s.summary()))
	s.must(gob.NewDecoder(&wire).Decode(&part))
	part.PlayedOn(host)
	all.Merge(&part)
	return all.Report(s.scenario, s.timeline)
}

func TestTheLastPeopleSayWhatTheyWaitedFor(t *testing.T) {
	for _, c := range []struct {
		name string
		// checked is how long before the crash the successor last checked Bob, if it did.
		checked                           time.Duration
		claim, notice, answer, firstHeard time.Duration
		paired                            bool
		want                              check.Wait
	}{
		{"a slow verdict", time.Second, 900 * ms, 910 * ms, 920 * ms, 930 * ms, true, check.ForClaim},
		{"a late nomination", time.Second, 100 * ms, 110 * ms, 920 * ms, 930 * ms, true, check.ForNomination},
		{"a frozen gateway", 0, 100 * ms, 910 * ms, 920 * ms, 930 * ms, false, check.ForSignalling},
		{"a pair that has lapsed", 20 * time.Second, 100 * ms, 110 * ms, 920 * ms, 930 * ms, false, check.ForICE},
		{"a lost report", time.Second, 100 * ms, 110 * ms, 120 * ms, 930 * ms, true, check.ForPacket},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := newStage(t, func(g *scenario.Group) { g.Media.Kind = scenario.None })
			crash, successor := s.now, s.address(s.epoch+1)
			if c.checked > 0 {
				s.people[bob].Checked(successor, crash-c.checked)
			}
			s.fault(scenario.Kill, scenario.Worker, "w1", time.Hour)
			s.now = crash + c.claim
			s.claim("w2", logpb.Claim_CAUSE_FAILED)
			s.now = crash + c.notice
			for id, heard := range map[uint32]time.Duration{ann: c.answer, bob: c.firstHeard} {
				s.attach(id, &signalpb.Attached{})
				s.people[id].Answered(s.epoch, successor, crash+c.answer)
				s.people[id].Hears(successor, crash+heard)
			}
			s.now += 5 * time.Second

			fault := s.sentFrom(7).Faults[0]
			in := func(d time.Duration) float64 { return float64(d.Milliseconds()) }
			want := &check.Person{
				Identity: "p2.0", Room: "r", RoomSize: 2, Gateway: "g1", Host: 7, AtMs: 1000, GapMs: 930, Stream: check.NoMedia, WaitedFor: c.want,
				Worker: "w1", Move: &check.Move{Worker: "w2", Cause: "failed", Paired: c.paired, Phases: map[string]float64{
					"claim": in(c.claim), "notice": in(c.notice), "ice_answer": in(c.answer), "first_packet": in(c.firstHeard),
				}},
			}
			if len(fault.Last) != 2 || !reflect.DeepEqual(fault.Last[0], want) {
				t.Fatalf("the last of %d is %+v with %+v, want %+v with %+v", len(fault.Last), fault.Last[0], fault.Last[0].Move, want, want.Move)
			}
			if got := fault.WaitedFor[c.want].Max; got != 930 {
				t.Errorf("the longest wait for %s is %v ms, want 930", c.want, got)
			}
		})
	}
}

func TestABystandersGapIsNamedAndPlaced(t *testing.T) {
	s := newStage(t)
	s.fault(scenario.Kill, scenario.Worker, "w9", time.Hour)
	s.now += 400 * ms
	s.key = true
	s.play(6 * time.Second)

	report := s.sentFrom(3)
	last := report.Faults[0].LastBystanders
	if len(last) != 1 || last[0].Identity != "p2.0" || last[0].Move != nil || last[0].Worker != "w1" || last[0].Host != 3 || last[0].Stream != check.Video {
		t.Errorf("the last bystanders are %+v", last)
	}
	incident := report.Incidents[0]
	if !reflect.DeepEqual(incident.Rooms, []check.IncidentRoom{{Name: "r", Size: 2, People: 1}}) || incident.Streams[check.Video] != 1 {
		t.Errorf("the incident is %+v", incident)
	}
}

func TestOnlySomebodyWhoWaitedForAFrameHasThatPhase(t *testing.T) {
	for capturing, want := range map[bool]uint64{true: 1, false: 0} {
		s := newStage(t)
		s.source.Capture(capturing, s.now)
		s.crash("w2", 100*ms)
		s.now += 3 * time.Second
		s.source.Capture(true, s.now)
		s.play(time.Second)
		if got := s.report().Faults[0].Phases.Frame; got.Count != want {
			t.Errorf("with the camera on %v, the time until a frame is %+v", capturing, got)
		}
	}
}

func TestSlowAndRefusedRequestsArePlacedInTime(t *testing.T) {
	s := newStage(t)
	s.play(time.Second)
	e := metadata("slow")
	request := s.request(ann, e)
	s.play(1500 * ms)
	s.tell(s.commit(e))
	request.Decided(e.Counter, nil, s.now)
	s.refuse(ann, metadata("a"))
	s.play(time.Second)
	s.refuse(bob, metadata("b"))

	report := s.sentFrom(0)
	if got := report.Seconds; got[2].ChangeAck.Max != 1500 || got[3].ChangeAck.Count != 0 || got[3].Refused != 1 || got[3].Participants != 2 {
		t.Errorf("the seconds are %+v", got)
	}
	if want := []check.Refusals{{Request: "change", Code: "UNAVAILABLE", Count: 2, FirstMs: 3500, LastMs: 4500}}; !reflect.DeepEqual(report.Refusals, want) {
		t.Errorf("the refusals are %+v, want %+v", report.Refusals, want)
	}
}
