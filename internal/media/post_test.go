package media_test

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestTimestampsMoveForwardFromAMessageOnAnUnusedSlot(t *testing.T) {
	for name, handOff := range map[string]func(*studio){
		"one owner": func(*studio) {},
		"a drain":   (*studio).drain,
		"a crash":   func(s *studio) { s.crash(100 * ms) },
	} {
		t.Run(name, func(t *testing.T) {
			// The audio clock wraps once in 25 hours, and any fixed timestamp is ahead of it for half of those.
			for later := time.Duration(0); later < 25*time.Hour; later += 6 * time.Hour {
				s := newStudio(t)
				s.now += later
				talker, listener := s.join(0).publish(signalpb.Codec_CODEC_OPUS), s.join(0)
				post := func() { listener.member.Post([]byte("route"), s.now) }
				post()
				handOff(s)
				post()
				for range 10 {
					s.wait(20 * ms)
					talker.send(talker.sound(s.ticks(48), 30))
				}
				post()
				if got := len(listener.from(talker)); got != 10 {
					t.Errorf("%d frames of 10 came", got)
				}
				listener.checkOrder()
			}
		})
	}
}

// She has no gateway, so the successor cannot learn that her talker slots changed SSRC in the outage.
func TestARouteGoesOnNoSSRCThatItsClientHasLeft(t *testing.T) {
	knownbug.Expect(t, "came on the left SSRC")
	s := newStudio(t)
	listener := s.join(0)
	s.wait(time.Second)
	left, _ := listener.member.SSRCs()
	s.storeDown, listener.mute = true, true
	listener.member.RenewAll()
	fresh, _ := listener.member.SSRCs()
	listener.member.Confirm(fresh)
	listener.member.Post([]byte("route"), s.now)
	s.crash(100 * ms)
	listener.member.RenewAll()
	clear(listener.got)
	listener.member.Post([]byte("route"), s.now)
	s.wait(20 * ms)
	if listener.got[left[0]] != nil {
		t.Errorf("a route came on the left SSRC %d, after one on %d", left[0], fresh[0])
	}
}

// Her resume has come, and her confirmation is held up.
func TestARouteGoesOnNoSSRCThatAResumeHasShownToBeLeft(t *testing.T) {
	s := newStudio(t)
	listener := s.join(0)
	s.wait(time.Second)
	logged, _ := listener.member.SSRCs()
	s.storeDown, listener.mute = true, true
	s.crash(100 * ms)
	listener.member.ChangeSSRCsPast([]uint32{logged[0] + 100})
	clear(listener.got)
	listener.member.Post([]byte("route"), s.now)
	s.wait(20 * ms)
	if listener.got[logged[0]] != nil || listener.got[logged[1]] == nil {
		t.Errorf("the left SSRC has had %v, and the next slot's %v", listener.got[logged[0]], listener.got[logged[1]])
	}
}
