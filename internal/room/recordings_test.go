package room

import (
	"fmt"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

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
