package rtc

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAnAudienceHoldsForPresentAndLaterTracks(t *testing.T) {
	b := newBench(t)
	var viewers []string
	commit := func() {
		for _, change := range b.commit() {
			if list := change.GetRestrict().GetViewers(); change.GetRestrict() != nil {
				viewers = append(viewers, fmt.Sprint(list != nil, list.GetIdentities()))
			} else if list := change.GetPublish().GetViewers(); change.GetPublish() != nil {
				viewers = append(viewers, fmt.Sprint(list != nil, list.GetIdentities()))
			}
		}
	}
	b.clientSays(`add_track{cid:"y" source:MICROPHONE}`)
	b.takes(offerOf(t, "firefox"))
	commit()
	b.clientSays(fmt.Sprintf(`audience{viewers{participant_sid:%q all_tracks:true} viewers{identity:"cy" track_sids:%q}}`, b.meeting.ParticipantSID(1), b.publications.all[0].sid))
	b.clientSays(`add_track{cid:"x" type:VIDEO source:SCREEN_SHARE}`)
	b.takes(offerOf(t, "firefox"))
	commit()
	b.clientSays(`audience{everybody:true}`)
	commit()
	if want := []string{"false []", "true [bob cy]", "true [bob]", "false []", "false []"}; !slices.Equal(viewers, want) {
		t.Errorf("the room is given %q", viewers)
	}
}

func TestAClientIsToldOfATrackThatIsKeptFromIt(t *testing.T) {
	b := newBench(t)
	for _, viewers := range []string{`viewers{identities:"cy"}`, `viewers{identities:"ada"}`} {
		b.roomSays(`feed{events{restricted{track:2 ` + viewers + `}}}`)
		wanted, told := b.subscriptions.want(2) != nil, 0
		for _, m := range b.told() {
			if m.GetAllowed() != nil && m.GetAllowed().Allowed == wanted {
				told++
			}
		}
		if told != 1 || wanted != (viewers == `viewers{identities:"ada"}`) {
			t.Errorf("with %s the track is wanted: %v, and the client is told so %d times", viewers, wanted, told)
		}
	}
}

func TestHerNextSessionIsRestrictedFromItsStart(t *testing.T) {
	first, next := newBench(t), newBench(t)
	first.clientSays(`audience{}`)
	next.hello.claims = first.lastToken()
	next.publications.inheritAudience()
	next.clientSays(`add_track{cid:"y" source:MICROPHONE}`)
	next.takes(offerOf(t, "firefox"))
	forNobody := func(change *signalpb.Change) bool { return change.GetPublish().GetViewers() != nil }
	if got := next.commit(); !slices.ContainsFunc(got, forNobody) {
		t.Errorf("the room has taken %v", got)
	}
}
