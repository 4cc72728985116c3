package room

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestABackupsRemovalsHoldInAnyLogButTheirOwn(t *testing.T) {
	began := time.Hour.Microseconds()
	for name, c := range map[string]struct {
		backedUp int64
		holds    bool
	}{
		"the same log":                   {began, false},
		"a later log":                    {began - 1, true},
		"a later log, with a slow clock": {began + time.Minute.Microseconds(), true},
	} {
		s, opened := replay(nil), Open(Version)
		opened.TimeUs = began
		s.Add(opened)
		command := &clusterpb.Command{Id: 1, Restore: &clusterpb.RestoreLog{LogId: c.backedUp, Removals: []*logpb.Removal{{Identity: "eve"}}}}
		for _, entry := range s.Decide(command, func([]*logpb.Entry) {}) {
			s.Add(entry)
		}
		if holds := s.Removal("eve") != nil; holds != c.holds {
			t.Errorf("in %s the removal holds: %t", name, holds)
		}
	}
}

func TestABackupReplacesSettingsInALogUnlessSomebodyHasSetThemSince(t *testing.T) {
	for _, setAgain := range []bool{false, true} {
		s, now := replay(nil), time.Hour
		decide := func(command *clusterpb.Command) {
			now += time.Minute
			command.Id = uint64(now)
			add := func(entries []*logpb.Entry) {
				for _, entry := range entries {
					entry.TimeUs = now.Microseconds()
					s.Add(entry)
				}
			}
			add(s.Decide(command, add))
		}
		s.Add(Open(Version))
		decide(&clusterpb.Command{Create: true, Change: parse(`policy{locked:false}`)})
		taken := now + time.Minute/2
		if setAgain {
			decide(&clusterpb.Command{Create: true, Change: parse(`policy{locked:false}`)})
		}
		locked := &logpb.Saved{Policy: changedPolicy(nil, &signalpb.Policy{Locked: new(true)})}
		decide(&clusterpb.Command{Restore: &clusterpb.RestoreLog{Saved: locked, TakenUs: taken.Microseconds()}})
		if s.Saved().GetPolicy().GetLocked() == setAgain || s.Policy().GetLocked() == setAgain {
			t.Errorf("set again: %v; the room has %v, and its meeting %v", setAgain, s.Saved(), s.Policy())
		}
	}
}
