package rtc

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// asksFor returns the payload type that the answer to Chromium's offer puts first for its camera.
func (b *bench) asksFor() (payloadType string) {
	b.takes(offerOf(b, "chromium"))
	for _, m := range b.told() {
		for _, section := range regexp.MustCompile(`m=video 9 \S+ (\d+)`).FindAllStringSubmatch(m.GetAnswer().GetSdp(), -1) {
			payloadType = section[1]
		}
	}
	return payloadType
}

func TestATrackOfVP9FallsBackForGoodOnceSomebodyCannotPlayIt(t *testing.T) {
	const vp8Type, vp9Type = "96", "98"
	b := newBench(t)
	b.connect()
	b.keepTicking()
	b.clientSays(`add_track{cid:"x" type:VIDEO source:CAMERA encodings{codec:"vp9"} layers{width:640} layers{width:320}}`)
	b.clientSays(`add_track{cid:"y" source:MICROPHONE}`)
	first, changes := b.asksFor(), b.commit()
	track := changes[slices.IndexFunc(changes, func(c *signalpb.Change) bool { return c.GetPublish().GetMid() == "8" })].GetPublish()
	if first != vp9Type || !track.Scalable || track.Codec != vp8 || len(track.Layers) != 2 || track.Layers[0].Ssrc == 0 {
		t.Fatalf("the answer begins with %s, and the room has {%v}", first, track)
	}
	b.asksFor()
	// says reports whether the client is asked for an offer in some seconds after the room's word.
	says := func(playable string, seconds int) bool {
		b.roomSays(playable)
		for range seconds {
			b.now = b.now.Add(time.Second + tickGrid/2)
			b.settle()
		}
		return slices.ContainsFunc(b.told(), func(m *livekitpb.ToClient) bool { return m.GetSectionsWanted() != nil })
	}
	if says(`playable{}`, 1) || says(`playable{codecs:CODEC_VP9}`, 2) || b.asksFor() != vp9Type {
		t.Fatal("a newcomer's first second has changed the codec")
	}
	if !says(`playable{}`, 2) || b.asksFor() != vp8Type {
		t.Fatal("the track has not changed to VP8")
	}
	b.save()
	next := b.resumesElsewhere(b.lastToken(), func(next *bench) { next.asksOf(b) })
	next.roomSays(`playable{codecs:CODEC_VP9}`)
	if next.asksFor() != vp8Type {
		t.Error("another gateway has changed the track back")
	}
}

func TestVP9IsListedOnlyForAClientThatCanLeaveIt(t *testing.T) {
	for query, want := range map[string]bool{"sdk=js&version=2.15.4": false, "sdk=js&version=2.26.3": true, "sdk=android&version=2.30.0": false, "sdk=node": true} {
		b := benchAs(t, query)
		b.hello.twoConnections = true
		b.told()
		b.welcome(b.socket)
		listed := slices.ContainsFunc(b.told()[0].GetJoined().GetPublishCodecs(), func(c *livekitpb.Codec) bool { return c.Mime == "video/VP9" })
		if listed != want {
			t.Errorf("for %s with two connections, VP9 is listed: %v", query, listed)
		}
	}
}

func TestAnEncryptedTrackKeepsItsCodec(t *testing.T) {
	b := newBench(t)
	b.clientSays(`add_track{cid:"x" type:VIDEO source:CAMERA encryption:1 encodings{codec:"vp9"} layers{width:640} layers{width:320}}`)
	first := b.asksFor()
	b.commit()
	b.roomSays(`playable{}`)
	for range 2 * fallbackTicks {
		b.negotiator.tick()
	}
	if later := b.asksFor(); later != first {
		t.Errorf("the answer has begun with the payload type %s, and now does with %s", first, later)
	}
}
