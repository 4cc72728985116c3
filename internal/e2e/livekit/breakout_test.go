//go:build faults

package livekit

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAClientFollowsAMoveByJoiningAgain(t *testing.T) {
	each(t, []sdk{chromium, node, golang}, func(t *testing.T, kind sdk) {
		s := newStudio(t, small)
		ada := s.invite(kind, "ada")
		a := app{s.run("the app", "node", "js/dist/app.js", s.url(), s.key().ID, string(s.key().Secret), "0")}
		move := func(from, to string) {
			began := time.Now()
			a.gets(fmt.Sprintf(`moveParticipant %q, "ada", %q`, from, to))
			ada.sees(began, 1, "reconnected")
		}
		s.exchanges(ada)
		const last = 300
		from := time.Now()
		for n := range last {
			ada.do("send", n)
		}
		s.losses(ada) // She obeys commands in order.
		move(roomName, "group")
		s.host.counts(from, last, "data ada note")
		s.await("her tracks in the other room", func() bool {
			her := a.gets(`listParticipants "group"`)
			return strings.Contains(her, "MICROPHONE") && strings.Contains(her, "CAMERA")
		})
		move("group", roomName)
		s.flows(ada)
		s.exchanges(ada)
	})
}
