package rtc

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/sdp"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// told returns what the client has been sent since the last call.
func (b *bench) told() (all []*livekitpb.ToClient) {
	for _, encoded := range b.socket.sent() {
		m := new(livekitpb.ToClient)
		if err := proto.Unmarshal(encoded, m); err != nil {
			b.Fatal(err)
		}
		all = append(all, m)
	}
	return all
}

// renewSpent plays the owner, which has SSRCs from fresh on.
func (b *bench) renewSpent(fresh *uint32) {
	if b.spent == nil {
		return
	}
	route := proto.CloneOf(b.session.Route())
	route.Confirm, route.Keyed = true, b.up.keyed // No Route follows the confirmation.
	for _, ssrc := range b.spent {
		route.Ssrcs[slices.Index(route.Ssrcs, ssrc)], *fresh = *fresh, *fresh+2
	}
	b.spent = nil
	b.inbox.Queue(session.Encode(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: route}}))
	b.settle()
}

// showsNext replaces Bob's camera, and returns the SSRC on which the new one is announced, or 0.
func (b *bench) showsNext(track uint32, fresh *uint32) uint32 {
	b.roomSays(fmt.Sprintf(`feed{events{unpublished{track:%d}} events{published{id:%d participant:1 source:SOURCE_CAMERA codec:CODEC_VP8 layers{}}}}`, track-1, track))
	for range 3 {
		b.renewSpent(fresh)
		b.takes(offerOf(b, "firefox"))
		b.commit()
	}
	for _, s := range b.subscriptions.slots {
		if s.playing == track {
			return s.ssrc
		}
	}
	return 0
}

func TestNoSSRCIsAnnouncedForASecondTrack(t *testing.T) {
	b, fresh := newBench(t), index.InitialSSRC(100)
	b.roomSays(`feed{events{unpublished{track:2}}}`)
	shown := map[uint32]bool{0: true}
	for track := range uint32(3 * room.MaxVideoSlots) {
		ssrc := b.showsNext(1000+track, &fresh)
		if shown[ssrc] {
			t.Fatalf("camera %d is on the SSRC %d", track, ssrc)
		}
		shown[ssrc] = true
	}
}

func TestAClientWithNoSSRCLeftJoinsAgain(t *testing.T) {
	b, fresh := newBench(t), index.InitialSSRC(1915)
	for track := uint32(1000); b.ending == nil && track < 1100; track++ {
		b.showsNext(track, &fresh)
	}
	if b.ending == nil || b.ending.next != livekitpb.Leave_NEXT_REJOIN {
		t.Errorf("the call's end is %v", b.ending)
	}
}

func TestAResumeRestartsICEWhereTheServerOffersIfThatPathIsDead(t *testing.T) {
	for dead, want := range map[bool]int{true: 1, false: 0} {
		onBench(t, func(b *bench) {
			b.negotiator.up = b.newConnection(b.session, b.messages, false)
			b.client.deaf = dead
			var ufrags []string
			answerAll := func() {
				for range 100 {
					b.pass(10 * time.Millisecond)
					for _, m := range b.told() {
						if offer := m.GetOffer(); offer != nil {
							ufrags, b.negotiator.awaited = append(ufrags, ufragLine.FindStringSubmatch(offer.Sdp)[1]), 0
						}
					}
				}
			}
			b.negotiator.awaited = 0
			answerAll()
			b.negotiator.repeat()
			answerAll()
			decoys := slices.DeleteFunc(slices.Clone(ufrags), func(ufrag string) bool { return ufrag == "u" })
			if len(decoys) != want || ufrags[len(ufrags)-1] != "u" {
				t.Errorf("the path is dead: %v, and the offers have the usernames %q", dead, ufrags)
			}
		})
	}
}

func TestMoreVideosThanSlotsAddSlots(t *testing.T) {
	b := newBench(t)
	for id := range room.MaxTiles {
		b.roomSays(fmt.Sprintf(`feed{events{published{id:%d participant:1 source:SOURCE_CAMERA codec:CODEC_VP8 layers{}}}}`, 10+id))
	}
	if got := b.commit(); len(got) != 1 || got[0].GetGrowSlots().GetVideoSlots() != room.MaxTiles {
		t.Fatalf("the room is asked for %v", got)
	}
	route := proto.CloneOf(b.session.Route())
	for range room.MaxTiles - room.MaxVideoSlots {
		route.Ssrcs = append(route.Ssrcs, index.InitialSSRC(len(route.Ssrcs)+1))
	}
	b.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: route}})
	b.settle()
	if lacking, _ := b.subscriptions.outdated(); lacking[sdp.Video] != room.MaxTiles {
		t.Errorf("the client is to add %v sections", lacking)
	}
}

func TestAnOrderHoldsThroughAResumeUntilTheClientChooses(t *testing.T) {
	b := newBench(t)
	sid := b.meeting.TrackSID(b.roster.Track(2))
	order := func(actor uint32) {
		message := &signalpb.AppMessage{Topic: model.OrderTopic, To: 3, Data: session.Encode(&livekitpb.Subscribe{Sids: []string{sid}})}
		feed := &signalpb.Feed{Events: []*signalpb.Event{{Actor: actor, Kind: &signalpb.Event_Message{Message: message}}}}
		b.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Feed{Feed: feed}})
		b.settle()
	}
	expect := func(when string, want bool) {
		if got := b.subscriptions.want(2) != nil; got != want {
			t.Errorf("%s, the track is wanted: %v", when, got)
		}
	}
	order(1)
	expect("after Bob's order", true)
	order(0)
	b.clientSays(`sync{}`)
	expect("after the server's, and a resume", false)
	b.clientSays(`subscribe{sids:"` + sid + `" subscribe:true}`)
	expect("after her own choice", true)
}

var ufragLine = regexp.MustCompile(`ice-ufrag:(\S+)`)

// The Rust SDK never negotiates again if it is asked to just as it has applied an answer.
func TestTheRustSDKIsAskedForAnOfferAheadOfAnAnswerOrWellAfterIt(t *testing.T) {
	b := newBench(t)
	b.hello.Client = &livekitpb.Hello_Client{Sdk: int32(slices.Index(sdks, "node"))}
	negotiation := func() (order string) {
		for _, m := range b.told() {
			if m.GetAnswer() != nil {
				order += "answer "
			} else if m.GetSectionsWanted() != nil {
				order += "request "
			}
		}
		return order
	}
	publishes := func(track int) {
		b.roomSays(fmt.Sprintf(`feed{events{published{id:%d participant:1 source:SOURCE_SCREEN codec:CODEC_VP8 layers{}}}}`, track))
	}
	for _, step := range []struct {
		do   func()
		want string
	}{
		{func() { b.takes(offerOf(b, "chromium")) }, "answer "},
		{func() { publishes(4) }, ""},
		{func() { b.now = b.now.Add(200 * time.Millisecond); b.settle() }, "request "},
		{func() { b.takes(offerOf(b, "chromium")) }, "request answer "},
		{func() { b.takes(offerOf(b, "chromium")) }, "answer "},
	} {
		step.do()
		if got := negotiation(); got != step.want {
			t.Fatalf("she is sent %q, and not %q", got, step.want)
		}
	}
}
