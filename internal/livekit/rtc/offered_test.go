package rtc

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// published returns the tracks that commit.
func (b *bench) published() (all []*signalpb.Track) {
	for _, change := range b.commit() {
		if change.GetPublish() != nil {
			all = append(all, change.GetPublish())
		}
	}
	return all
}

func TestATrackIsPublishedThoughItsOfferOvertakesItsAnnouncement(t *testing.T) {
	b, m := benchAs(t, "sdk=android"), offerOf(t, "chromium")
	offer, err := sdp.ParseOffer(m.GetOffer().Sdp, sdp.FollowsCodecs)
	if err != nil {
		t.Fatal(err)
	}
	b.takes(m)
	_, camera, _ := strings.Cut(fmt.Sprint(b.told()), "a=mid:8")
	b.clientSays(`add_track{type:VIDEO source:SCREEN_SHARE cid:"` + offer.Sections[8].SentTrack() + `"}`)
	got := b.published()
	if len(got) != 1 || got[0].Mid != "8" || got[0].Source != signalpb.Source_SOURCE_SCREEN || !strings.Contains(camera, "a=recvonly") {
		t.Errorf("the room has taken %v, and the answer has %q", got, camera)
	}
}

func TestAClientIsToldOfATrackThatNoOfferHasHad(t *testing.T) {
	b := newBench(t)
	b.clientSays(`add_track{cid:"y" source:MICROPHONE}`)
	for range announcementTicks + 1 {
		b.publications.tick()
	}
	if !slices.ContainsFunc(b.told(), func(m *livekitpb.ToClient) bool { return m.GetTrackEnded() != nil }) {
		t.Error("the track has lapsed with no word")
	}
}

// The Rust SDK offers only its app's codec, names that only for a track in several layers, and heeds a refusal only of the announcement.
func TestATrackOfTheRustSDKIsTakenOrRefusedAtOnce(t *testing.T) {
	for name, want := range map[string]signalpb.Codec{"VP9": signalpb.Codec_CODEC_VP9, "AV1": signalpb.Codec_CODEC_AV1} {
		b, m := benchAs(t, "sdk=node"), offerOf(t, "chromium")
		others := regexp.MustCompile(" (" + strings.Replace("VP8|H264|VP9|AV1|", name+"|", "", 1) + "H265)/")
		m.GetOffer().Sdp = others.ReplaceAllString(m.GetOffer().Sdp, " other/")
		b.clientSays(`add_track{cid:"x" type:VIDEO source:CAMERA}`)
		b.takes(m)
		if got := b.published(); len(got) != 1 || got[0].Codec != want {
			t.Errorf("of a camera in %s the room has taken %v", name, got)
		}
	}
	b := benchAs(t, "sdk=node")
	b.told()
	b.clientSays(`add_track{cid:"x" type:VIDEO source:CAMERA encodings{codec:"av1"} layers{width:640} layers{width:320}}`)
	if told := b.told(); len(told) != 1 || told[0].GetOutcome().GetCode() != livekitpb.Outcome_CODE_UNSUPPORTED {
		t.Errorf("of AV1 in layers the client is told %v", told)
	}
}
