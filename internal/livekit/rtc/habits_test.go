package rtc

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// These tests play what the sources of LiveKit's SDKs do, since those for phones cannot be run.

// benchAs is a connected call of a client whose URL has some parameters.
func benchAs(t *testing.T, query string) *bench {
	values, _ := url.ParseQuery(query) // The tests' own are well formed.
	said, _, err := parseHello(values)
	if err != nil {
		t.Fatal(err)
	}
	b := newBench(t)
	b.hello.Hello = said
	b.socket = b.hello.socketOn(new(fakeWire))
	b.connect()
	b.settle()
	return b
}

func TestEachSDKGetsTheSignToResumeThatItHeeds(t *testing.T) {
	for query, want := range map[string]string{
		"sdk=js&protocol=16":      "asked: true, closed: ",
		"sdk=node&protocol=16":    "asked: true, closed: ",
		"sdk=go&protocol=16":      "asked: true, closed: ",
		"sdk=android&protocol=13": "asked: true, closed: abruptly",
		"sdk=flutter&protocol=16": "asked: true, closed: with a Close frame",
		"sdk=swift&protocol=12":   "asked: false, closed: with a Close frame",
		"sdk=js&protocol=12":      "asked: false, closed: with a Close frame",
	} {
		synctest.Test(t, func(t *testing.T) {
			b := benchAs(t, query)
			b.askForResume()
			b.socket.answerPings()
			if got := fmt.Sprintf("asked: %v, closed: %s", b.askedToResume(), b.socket.fake().end); got != want {
				t.Errorf("%s is %s", query, got)
			}
		})
	}
}

// Some SDKs list a track that has not arrived as if their app did not want it.
func TestASyncUnsubscribesOnlyWhereItListsTheAppsChoices(t *testing.T) {
	for query, stays := range map[string]bool{
		"sdk=go": true, "sdk=flutter": true, "sdk=android&version=2.23.1": true, "sdk=swift&version=2.9.0": true,
		"sdk=js": false, "sdk=node": false, "sdk=android&version=2.23.2": false, "sdk=swift&version=2.11.0": false,
	} {
		next := benchAs(t, query).crashes()
		next.clientSays(fmt.Sprintf(`sync{subscribe{sids:%q}}`, next.meeting.TrackSID(next.roster.Track(2))))
		if wanted := next.subscriptions.want(2) != nil; wanted != stays {
			t.Errorf("after the sync of %s, the track is wanted: %v", query, wanted)
		}
	}
}

func TestHerChoicesOutlastAGatewayWhereHerSyncLacksThem(t *testing.T) {
	for query, says := range map[string]string{"sdk=go": `subscribe{sids:%q}`, "sdk=node": `track_settings{sids:%q disabled:true}`} {
		b := benchAs(t, query)
		b.told()
		b.clientSays(fmt.Sprintf(says, b.meeting.TrackSID(b.roster.Track(2))))
		next := b.resumesElsewhere(b.lastToken(), func(next *bench) { next.recalls("") })
		next.clientSays(`sync{}`)
		if next.subscriptions.want(2) != nil && !next.subscriptions.byTrack[2].settings.GetDisabled() {
			t.Errorf("%s has said %s, and gets the track", query, says)
		}
	}
}

// sections negotiates until nothing changes, and returns the MIDs of the tracks that then play.
func (b *bench) sections(fresh *uint32) map[uint32]string {
	for range 4 {
		b.renewSpent(fresh)
		b.takes(b.offerWithAudio(2 * room.MaxAudioSlots))
		b.commit()
	}
	mids := map[uint32]string{}
	for _, s := range b.subscriptions.slots {
		mids[s.track] = s.mid
	}
	return mids
}

// offerWithAudio returns an offer with some sections that receive sound.
func (b *bench) offerWithAudio(sections int) *livekitpb.FromClient {
	mids, text := "", ""
	for i := range sections {
		mids += fmt.Sprint(" ", i)
		text += fmt.Sprintf("m=audio 9 UDP/TLS/RTP/SAVPF 111\r\nc=IN IP4 0.0.0.0\r\na=mid:%d\r\na=recvonly\r\na=rtcp-mux\r\na=rtpmap:111 opus/48000/2\r\n", i)
	}
	head := "v=0\r\no=- 1 1 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=ice-ufrag:ufrag\r\na=fingerprint:sha-256 " + strings.Repeat("00", 32) + "\r\na=group:BUNDLE" + mids + "\r\n"
	return &livekitpb.FromClient{Kind: &livekitpb.FromClient_Offer{Offer: &livekitpb.Description{Sdp: head + text}}}
}

func (b *bench) bobSpeaksOn(track uint32) {
	b.roomSays(fmt.Sprintf(`feed{events{published{id:%d participant:1 codec:CODEC_OPUS layers{}}}}`, track))
}

// The Rust SDK, and those for phones, go on playing a section as the track that it last had.
func TestASectionGetsNoOtherTrackWhileTheClientHoldsItsLast(t *testing.T) {
	for query, kept := range map[string]bool{"sdk=node": true, "sdk=android": true, "sdk=js": false} {
		b, fresh := benchAs(t, query), index.InitialSSRC(100)
		b.bobSpeaksOn(4)
		first := b.sections(&fresh)[4]
		b.roomSays(`feed{events{restricted{track:4 viewers{}}}}`)
		b.sections(&fresh)
		b.save()
		const barred = `tracks{id:4 participant:1 codec:CODEC_OPUS layers{} viewers{}}`
		next := b.resumesElsewhere(b.lastToken(), func(next *bench) {
			next.hears(`recalled{sessions:1 transport{} %s}`, strings.NewReplacer("position:10", fmt.Sprint("position:", next.position), "layers{}}", "layers{}}"+barred).Replace(benchRoster))
		})
		next.clientSays(`sync{}`)
		next.negotiator.last = nil // The bench's owner recalls no certificate.
		next.bobSpeaksOn(5)
		if second := next.sections(&fresh)[5]; second == "" || kept != (second != first) {
			t.Errorf("%s has had the barred track in the section %q, and gets the next in %q", query, first, second)
		}
		next.roomSays(`feed{events{restricted{track:4}}}`)
		if again := next.sections(&fresh)[4]; kept && again != first {
			t.Errorf("%s has had the track in the section %q, and gets it back in %q", query, first, again)
		}
	}
}

func TestASectionIsReusedAtLastOnceItsTrackHasBeenUnlisted(t *testing.T) {
	b, fresh := benchAs(t, "sdk=node"), index.InitialSSRC(100)
	// holder has the track that the SDK takes each section for.
	holder := map[string]uint32{}
	for track := uint32(100); track < 100+3*room.MaxAudioSlots; track++ {
		b.bobSpeaksOn(track)
		mid := b.sections(&fresh)[track]
		for _, m := range b.told() {
			for _, p := range m.GetParticipants().GetChanged() {
				maps.DeleteFunc(holder, func(_ string, held uint32) bool {
					sid := b.meeting.TrackSID(b.roster.Track(held))
					return p.Identity == "bob" && !slices.ContainsFunc(p.Tracks, func(info *livekitpb.TrackInfo) bool { return info.Sid == sid })
				})
			}
		}
		if mid == "" || holder[mid] != 0 {
			t.Fatalf("track %d gets the section %q, which the client takes for track %d", track, mid, holder[mid])
		}
		holder[mid] = track
		b.roomSays(fmt.Sprintf(`feed{events{restricted{track:%d viewers{}}}}`, track))
	}
}

// An offer that is open at its ICE restart makes livekit-client join again, and the Rust SDK takes that one's answer for the restart's.
func TestAClientIsAskedForNoOfferWhileItIsAboutToRestartICE(t *testing.T) {
	asked := func(b *bench) bool {
		return slices.ContainsFunc(b.told(), func(m *livekitpb.ToClient) bool { return m.GetSectionsWanted() != nil })
	}
	for _, restarts := range []bool{true, false} {
		b := benchAs(t, "sdk=node")
		offer := b.offerWithAudio(1)
		b.takes(offer)
		b.pass(time.Second)
		b.socket = nil
		b.bobSpeaksOn(4)
		b.bobSpeaksOn(5)
		b.resumes()
		b.pass(time.Second)
		if asked(b) {
			t.Fatal("the client is asked for an offer ahead of its restart")
		}
		if restarts {
			offer.GetOffer().Sdp = ufragLine.ReplaceAllString(offer.GetOffer().Sdp, "ice-ufrag:next")
			b.takes(offer)
		} else {
			b.pass(5 * time.Second)
		}
		if !asked(b) {
			t.Errorf("it has restarted ICE: %v, and is never asked", restarts)
		}
	}
}

// The Rust SDK takes a second request for the failure of its resume, and joins again at the next.
func TestTwoReasonsToResumeAreOneRequest(t *testing.T) {
	b := benchAs(t, "sdk=node&protocol=16")
	b.takes(offerOf(t, "firefox"))
	b.commit()
	b.told()
	b.roomSays(strings.Replace(keylessOwner, "192.0.2.1", "192.0.2.2", 1))
	if leaves := slices.DeleteFunc(b.told(), func(m *livekitpb.ToClient) bool { return m.GetLeave() == nil }); len(leaves) != 1 {
		t.Errorf("the client is sent %v", leaves)
	}
}
