package owner

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A talker's turn comes with time, so views are looked at every viewInterval until viewSettle after the talkers have changed.
const viewInterval, viewSettle = 100 * time.Millisecond, 2 * time.Second

// views makes the subscriptions of those whose clients make none, as WHEP players do not.
type views struct {
	*ownership
	journal *journal
	viewers []uint32
	// began is when each participant who is talking began to, and changed when that list last did.
	began   map[uint32]time.Duration
	changed time.Duration
}

func (v *views) add(m *logpb.Member) {
	if m.Credentials.Transport.View != nil {
		v.viewers = append(v.viewers, m.Participant.Id)
		v.tickWithin(0)
	}
}

// note takes an event that has committed.
func (v *views) note(event *signalpb.Event) {
	switch event.GetKind().(type) {
	case *signalpb.Event_Published, *signalpb.Event_Unpublished, *signalpb.Event_Muted, *signalpb.Event_Left, *signalpb.Event_Granted:
		if len(v.viewers) > 0 {
			v.tickWithin(0)
		}
	}
}

// hear takes the audio tracks that carry speech.
func (v *views) hear(tracks []uint32) {
	before := v.began
	v.began, v.changed = make(map[uint32]time.Duration, len(tracks)), v.clock()
	for _, track := range tracks {
		who := v.state.Publisher(track)
		v.began[who] = before[who]
		if before[who] == 0 {
			v.began[who] = v.changed
		}
	}
	if len(v.viewers) > 0 {
		v.tickWithin(viewInterval)
	}
}

func (v *views) tick(now time.Duration) {
	v.viewers = slices.DeleteFunc(v.viewers, func(id uint32) bool { return v.state.Member(id) == nil })
	if len(v.viewers) == 0 || v.journal.backlogged() {
		return
	}
	talking := room.Talking{}
	for who, began := range v.began {
		talking[who] = now - began
	}
	for _, entry := range v.state.FollowViews(v.viewers, talking) {
		v.journal.propose(entry)
	}
	if now-v.changed < viewSettle {
		v.tickWithin(viewInterval)
	}
}
