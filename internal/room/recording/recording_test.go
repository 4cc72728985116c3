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
		l = l.With(l.Report(&adminpb.RecorderReport{Holder: uint64(i + 1)}))
		l = l.With(l.Report(&adminpb.RecorderReport{Holder: uint64(i + 1), Id: id, Capturing: true}))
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
	l = l.With(l.Report(&adminpb.RecorderReport{Holder: 1}))
	l = l.With(l.Report(&adminpb.RecorderReport{Holder: 1, Id: "id", Problem: "refused"}))
	l = l.With(Stop(l[0]))
	l = l.With(cmp.Or(l.Report(&adminpb.RecorderReport{Holder: 1, Id: "id", Result: &adminpb.Recording{}}), Overdue(l[0], 0)))
	if shown := l[0].Shown; shown.State != Failed || shown.Problem != "refused" {
		t.Errorf("it is %v", shown)
	}
}
