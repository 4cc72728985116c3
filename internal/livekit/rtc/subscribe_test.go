package rtc

import (
	"fmt"
	"regexp"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// told returns what the client has been sent since the last call.
func (b *bench) told() (all []*livekitpb.ToClient) {
	for _, encoded := range b.socket.output.Take() {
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
	route.Confirm = true // No Route follows the confirmation.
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

func TestAResumeRestartsICEWhereTheServerOffers(t *testing.T) {
	b := newBench(t)
	b.negotiator.down = b.newConnection(b.session, b.messages, true)
	b.negotiator.down.keyed = true
	t.Cleanup(func() { b.negotiator.down.close(true) })
	var ufrags []string
	answerAll := func() {
		for b.settle(); b.negotiator.awaited != 0; b.settle() {
			for _, m := range b.told() {
				if offer := m.GetOffer(); offer != nil {
					ufrags = append(ufrags, ufragLine.FindStringSubmatch(offer.Sdp)[1])
				}
			}
			b.negotiator.awaited = 0
		}
	}
	answerAll()
	b.negotiator.repeat()
	answerAll()
	if len(ufrags) != 3 || ufrags[1] == "u" || ufrags[2] != "u" {
		t.Errorf("the offers have the usernames %q", ufrags)
	}
}

var ufragLine = regexp.MustCompile(`ice-ufrag:(\S+)`)
