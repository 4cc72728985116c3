package client

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestTheRosterIsAsOfTheEventThatIsBeingGiven(t *testing.T) {
	var current *rig
	inCall(t, func(r *rig) {
		current = r
		r.feed(1, 11, 14,
			&signalpb.Event{Position: 11, Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 8}}},
			&signalpb.Event{Position: 12, Actor: 8, Kind: &signalpb.Event_Message{}},
			&signalpb.Event{Position: 13, Kind: &signalpb.Event_Left{Left: &signalpb.Leave{Participant: 8}}})
		r.wantGiven("1 at 11", "1 at 12", "0 at 13")
		if got := r.Roster().Position; got != 14 {
			r.t.Errorf("the roster ends at position %d", got)
		}
	}, func(cfg *Config) {
		cfg.OnEvent = func(*signalpb.Event) {
			roster := current.Roster()
			current.note("%d at %d", len(roster.Participants), roster.Position)
		}
	})
}

func TestTheRosterShowsAChangeOnceItsWaitIsOver(t *testing.T) {
	inCall(t, func(r *rig) {
		r.step(func(time.Duration) { r.transport.ice.checkAt = 0; r.tick(clock()) }) // Virtual time stands still while a timer waits for a callback.
		request := r.SetMetadata("agenda")
		go func() { r.note("%v %s", request.Wait(r.t.Context()), r.Roster().Metadata) }()
		r.feed(1, 11, 12, &signalpb.Event{Position: 11},
			&signalpb.Event{Position: 12, Actor: self, Counter: request.Counter, Kind: &signalpb.Event_Metadata{Metadata: request.Change.GetMetadata()}})
		time.Sleep(time.Second)
		r.wantGiven("<nil> agenda")
	}, func(cfg *Config) { cfg.OnEvent = func(*signalpb.Event) { time.Sleep(time.Millisecond) } })
}
