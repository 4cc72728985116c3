package recording

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestNoRecordingIsForgottenBeforeItIsOver(t *testing.T) {
	var l List
	for i := 0; l.CheckSpace(nil) == nil; i++ {
		id := fmt.Sprint(i)
		l = l.With(Start(id, "", &signalpb.StartRecording{Format: RTMP, SealedUrl: []byte("key")}))
		l = l.With(l.Report(&adminpb.RecorderReport{Holder: uint64(i + 1)}, 0))
		l = l.With(l.Report(&adminpb.RecorderReport{Holder: uint64(i + 1), Id: id, Capturing: true}, 0))
		l = l.With(Stop(l.Find(id)))
	}
	if len(l) != maxListed || l[5].SealedUrl != nil || Overdue(l[5], finishTimeout) != nil {
		t.Fatalf("there are %d recordings, among them %v", len(l), l[5])
	}
	l = l.With(Overdue(l[5], finishTimeout+time.Second))
	if l[5].Shown.State != Failed || l.CheckSpace(nil) != nil {
		t.Fatalf("after a day, one is %v", l[5])
	}
	l = l.With(Start("new", "", &signalpb.StartRecording{Format: MP4}))
	if len(l) != maxListed || l.Find("5") != nil {
		t.Errorf("the next has not taken its place: %v", l)
	}
}

func TestAMeetingHasFewRecordingsAtOnce(t *testing.T) {
	var l List
	for l.CheckSpace(nil) == nil {
		l = l.With(Start(fmt.Sprint(len(l)), "", &signalpb.StartRecording{Format: MP4}))
	}
	if len(l) != maxRunning {
		t.Errorf("%d are running", len(l))
	}
}

func TestAStreamThatWasNeverActiveFailsAtItsStop(t *testing.T) {
	l := List{}.With(Start("id", "", &signalpb.StartRecording{Format: RTMP, SealedUrl: []byte("key")}))
	l = l.With(l.Report(&adminpb.RecorderReport{Holder: 1}, 0))
	l = l.With(l.Report(&adminpb.RecorderReport{Holder: 1, Id: "id", Problem: "refused"}, 0))
	l = l.With(Stop(l[0]))
	l = l.With(cmp.Or(l.Report(&adminpb.RecorderReport{Holder: 1, Id: "id", Result: &adminpb.Recording{}}, 0), Overdue(l[0], 0)))
	if shown := l[0].Shown; shown.State != Failed || shown.Problem != "refused" {
		t.Errorf("it is %v", shown)
	}
}

func TestAStreamListsEachTimeThatItWasOut(t *testing.T) {
	const second = time.Second
	l := List{}.With(Start("id", "", &signalpb.StartRecording{Format: RTMP, SealedUrl: []byte("key")}))
	report := func(at time.Duration, report *adminpb.RecorderReport) {
		l = l.With(l.Report(report, at))
		if entry := Lack(l[0], 0, at); entry != nil {
			t.Errorf("at %v, the owner's next tick would make it %v", at, entry)
		}
	}
	report(10*second, &adminpb.RecorderReport{Holder: 1})
	report(15*second, &adminpb.RecorderReport{Holder: 1, Id: "id", Capturing: true})
	l = l.With(Lose(l[0], 20*second))
	report(30*second, &adminpb.RecorderReport{Holder: 2})
	report(32*second, &adminpb.RecorderReport{Holder: 2, Id: "id", Capturing: true})
	report(48*second, &adminpb.RecorderReport{Holder: 2, Id: "id", Problem: "the server has gone", Lapsed: timestampOf(40 * second)})
	stop := Stop(l[0])
	stop.TimeUs = (50 * second).Microseconds()
	l = l.With(stop)
	report(51*second, &adminpb.RecorderReport{Holder: 2, Id: "id", Result: &adminpb.Recording{}})
	var holes string
	for _, hole := range l[0].Shown.Holes {
		holes += fmt.Sprintf(" %d-%d", hole.From.Seconds, hole.To.GetSeconds())
	}
	if l[0].Shown.State != Finished || holes != " 0-10 20-32 40-50" {
		t.Errorf("it is %s, with the holes%s", l[0].Shown.State, holes)
	}
}

func TestAStreamThatCameBackInAnOutageListsEachLapseOnce(t *testing.T) {
	l := List{}.With(Start("id", "", &signalpb.StartRecording{Format: RTMP, SealedUrl: []byte("key")}))
	l = l.With(l.Report(&adminpb.RecorderReport{Holder: 1}, 0))
	report := &adminpb.RecorderReport{Holder: 1, Id: "id", Capturing: true}
	l = l.With(l.Report(report, 0))
	for i := range 2 * mostHoles {
		from, to := timestampOf(time.Duration(10*i+10)*time.Second), timestampOf(time.Duration(10*i+15)*time.Second)
		report.PastLapses = WithHole(report.PastLapses, &adminpb.Span{From: from, To: to})
		l = l.With(l.Report(report, time.Hour))
		holes := l[0].Shown.Holes
		if len(holes) != min(i+1, mostHoles) || holes[0].To.Seconds != 15 || holes[len(holes)-1].To.Seconds != to.Seconds {
			t.Fatalf("after %d lapses the holes are %v", i+1, holes)
		}
		if again := l.Report(report, time.Hour); again != nil {
			t.Fatalf("the same report then makes %v", again)
		}
	}
}

func TestAStreamThatIsStoppedBeforeItsRecorderIsMissedHasAHole(t *testing.T) {
	l := List{}.With(Start("id", "", &signalpb.StartRecording{Format: RTMP, SealedUrl: []byte("key")}))
	l = l.With(l.Report(&adminpb.RecorderReport{Holder: 1}, 0))
	l = l.With(l.Report(&adminpb.RecorderReport{Holder: 1, Id: "id", Capturing: true}, 0))
	stop := Stop(l[0])
	stop.TimeUs = (12 * time.Second).Microseconds()
	l = l.With(stop)
	l = l.With(Lose(l[0], 10*time.Second))
	if holes := l[0].Shown.Holes; len(holes) != 1 || holes[0].From.Seconds != 10 {
		t.Errorf("the holes are %v", holes)
	}
}
