package rtc

import (
	"runtime"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestCallsShareAParticipantWhileTheyAgreeOnHer(t *testing.T) {
	ahead, behind := newBench(t), newBench(t)
	both := func(text string) {
		ahead.roomSays(text)
		behind.roomSays(text)
	}
	const changes = `feed{events{attributes{participant:7 values{key:"hand" value:"up"}}}}`
	both(`feed{events{joined{id:7 identity:"cy"}}}`)
	for _, id := range []uint32{1, 7} {
		if ahead.roster.Participant(id) != behind.roster.Participant(id) {
			t.Errorf("each call has its own copy of participant %d", id)
		}
	}
	ahead.roomSays(changes)
	if early := behind.roster.Participant(7).Attributes; len(early) > 0 {
		t.Errorf("a call has %v before its feed has brought that", early)
	}
	behind.roomSays(changes)
	if p := behind.roster.Participant(7); p != ahead.roster.Participant(7) || p.Attributes["hand"] != "up" {
		t.Errorf("after a change, a call has its own {%v}", p)
	}
}

func TestAParticipantWhomNoCallHoldsIsForgotten(t *testing.T) {
	var all people
	all.share(model.Meeting{}, &signalpb.Participant{Id: 1})
	for range 1000 {
		if _, known := all.known.Load(personKey{id: 1}); !known {
			return
		}
		runtime.GC()
		time.Sleep(time.Millisecond)
	}
	t.Error("she is still known")
}
