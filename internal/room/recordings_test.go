package room

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestALayoutWaitsForTheUpgrade(t *testing.T) {
	for roomVersion, want := range map[uint32]signalpb.Error_Code{version.RecordingOptions - 1: invalid, version.RecordingOptions: accepted} {
		s := replay(nil)
		s.Add(Open(roomVersion))
		ada, _ := joinWith(s, "ada", func(*signalpb.Transport) {})
		if got := ask(s, ada, parse(`start_recording{format:"mp4"}`)); got != accepted {
			t.Fatalf("at version %d, a plain start got %v", roomVersion, got)
		}
		for _, change := range []string{`start_recording{format:"hls" layout:"grid"}`, `recording_layout{layout:"grid" id:"` + s.Recordings()[0].Shown.Id + `"}`} {
			if got := ask(s, ada, parse(change)); got != want {
				t.Errorf("at version %d, %s got %v", roomVersion, change, got)
			}
		}
	}
}

func TestTheRecordingOfOneTrackStopsWithIt(t *testing.T) {
	s := replay(nil)
	s.Add(Open(Version))
	ada, _ := joinWith(s, "ada", func(*signalpb.Transport) {})
	ask(s, ada, parse(`publish{source:SOURCE_CAMERA codec:CODEC_VP8 mid:"0" layers{}}`))
	start := parse(fmt.Sprintf(`start_recording{format:"tracks" track:%d}`, s.Tracks()[0].Id))
	for range 5 { // Those of single tracks do not count among a meeting's four.
		if got := ask(s, ada, start); got != accepted || len(s.Owed()) > 0 {
			t.Fatalf("the start got %v, and %v is owed", got, s.Owed())
		}
	}
	ask(s, ada, parse(`leave{}`))
	for _, stop := range s.OwedAfter(&signalpb.Event{Kind: &signalpb.Event_Left{Left: &signalpb.Leave{}}}) {
		s.Add(stop)
	}
	if running := s.Recordings().Announced(); len(running) > 0 {
		t.Errorf("%v go on", running)
	}
}
