package room

import (
	"testing"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestALayoutWaitsForTheUpgrade(t *testing.T) {
	for roomVersion, want := range map[uint32]signalpb.Error_Code{version.Layouts - 1: invalid, version.Layouts: accepted} {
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
