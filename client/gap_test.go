package client

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestTheGapIsThatOfTheSlowestStream(t *testing.T) {
	picture := func(r *rig, epoch, index uint64) {
		r.arrive(r.protect(epoch, videoSSRC, index, true, []byte{0x10, 0, 0}))
	}
	for name, c := range map[string]struct {
		then func(r *rig)
		want uint32
	}{
		"it returns late":  {func(r *rig) { picture(r, 2, 3000) }, 5700},
		"it never returns": {func(*rig) { time.Sleep(30 * time.Second) }, 30_100},
		"its publisher mutes it": {func(r *rig) {
			r.feed(2, 11, 11, &signalpb.Event{Position: 11, Kind: &signalpb.Event_Muted{Muted: &signalpb.Mute{Track: 1, Muted: true}}})
		}, 139},
	} {
		inCall(t, func(r *rig) {
			r.arrive(r.audio(1, 1))
			picture(r, 1, 1)
			time.Sleep(100 * time.Millisecond)
			r.attach(2, false)
			time.Sleep(39 * time.Millisecond)
			r.arrive(r.audio(2, 3000))
			time.Sleep(5561 * time.Millisecond)
			c.then(r)
			reports := r.takeGaps()
			if len(reports) != 1 || reports[0] != c.want {
				r.t.Errorf("when %s the reports are %v, want %d", name, reports, c.want)
			}
		})
	}
}

func TestATalkersPauseIsNotChargedToADrain(t *testing.T) {
	for pause, want := range map[time.Duration]int{100 * time.Millisecond: 1, 4 * time.Second: 0} {
		inCall(t, func(r *rig) {
			r.arrive(r.audio(1, 1))
			r.attach(2, true)
			r.answerCheck(2)
			r.step(func(time.Duration) { r.transport.ice.checkAt = 0 })
			time.Sleep(pause)
			r.arrive(r.audio(2, 2))
			if sent := r.conn().take(); len(sent) != want {
				r.t.Errorf("after a pause of %v the client sent %v", pause, sent)
			}
		})
	}
}

func TestWhatHadStoppedOfItselfIsNoGap(t *testing.T) {
	for name, stop := range map[string]func(r *rig){
		"a talker who had gone quiet": func(r *rig) {
			r.arrive(r.audio(1, 1))
			r.say(&signalpb.ServerMessage{Epoch: 1, Kind: &signalpb.ServerMessage_Talkers{Talkers: &signalpb.Talkers{}}})
			r.arrive(r.audio(1, 2))
			r.attach(2, false)
			time.Sleep(6 * time.Second)
			r.arrive(r.audio(2, 3000))
		},
		"a picture that may no longer be watched": func(r *rig) {
			r.arrive(r.protect(1, videoSSRC, 1, true, []byte{0x10, 0, 0}))
			r.attach(2, false)
			r.feed(2, 11, 11, &signalpb.Event{Position: 11, Kind: &signalpb.Event_Granted{Granted: &signalpb.Granted{Participant: self, Grants: &signalpb.Grants{}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inCall(t, func(r *rig) {
				stop(r)
				time.Sleep(longestGap)
				for _, m := range r.conn().take() {
					if m.GetReport() != nil {
						r.t.Errorf("%s was reported as %v", name, m)
					}
				}
			})
		})
	}
}

// Only the successor can tell her from a talker whose own media is slow to return.
func TestATalkerWhoStopsAtTheInstantOfACrashIsNoGap(t *testing.T) {
	for everybodyIsBack, want := range map[bool]int{true: 0, false: 1} {
		inCall(t, func(r *rig) {
			r.arrive(r.audio(1, 1))
			r.attach(2, false)
			r.say(&signalpb.ServerMessage{Epoch: 2, Kind: &signalpb.ServerMessage_Talkers{Talkers: &signalpb.Talkers{Complete: everybodyIsBack}}})
			time.Sleep(6 * time.Second)
			r.arrive(r.audio(2, 3000))
			if gaps := r.takeGaps(); len(gaps) != want {
				r.t.Errorf("with everybody back: %v, the gaps %v were reported", everybodyIsBack, gaps)
			}
		})
	}
}

func TestATalkersShortPauseAtACrashIsNoGap(t *testing.T) {
	knownbug.Expect(t, "her pause was reported")
	inCall(t, func(r *rig) {
		r.arrive(r.audio(1, 1))
		r.attach(2, false)
		r.answerCheck(2)
		time.Sleep(400 * time.Millisecond) // The successor cannot yet say that everybody is back.
		r.arrive(r.audio(2, 3000))
		if gaps := r.takeGaps(); len(gaps) > 0 {
			r.t.Errorf("her pause was reported as %v", gaps)
		}
	})
}

func TestThePictureOfSomebodyWhoHasGoneIsNoGap(t *testing.T) {
	inCall(t, func(r *rig) {
		const publisher = 3
		r.feed(1, 11, 11, &signalpb.Event{Position: 11, Kind: &signalpb.Event_Published{Published: &signalpb.Track{Id: 1, Participant: publisher}}})
		r.arrive(r.protect(1, videoSSRC, 1, true, []byte{0x10, 0, 0}))
		r.attach(2, false)
		r.tellQualities(2, &signalpb.Qualities{Participants: []*signalpb.Quality{{Participant: publisher, Level: signalpb.Quality_LEVEL_AWAY}}})
		time.Sleep(longestGap)
		if gaps := r.takeGaps(); len(gaps) > 0 {
			r.t.Errorf("the gaps %v were reported", gaps)
		}
	})
}

func (r *rig) takeGaps() (ms []uint32) {
	for _, m := range r.conn().take() {
		if report := m.GetReport(); report != nil {
			ms = append(ms, report.GapMs)
		}
	}
	return ms
}
