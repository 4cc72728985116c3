package rtc

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// bobReloads has Bob's session 1 replaced by 14, which has a camera.
const bobReloads = `events{left{participant:1 identity:"bob" reason:REASON_REPLACED}} events{joined{id:14 identity:"bob"}}
	events{published{id:15 participant:14 source:SOURCE_CAMERA codec:CODEC_VP8 layers{}}}`

// people returns what the client has been told of others since the last call.
func (b *bench) people() (all []string) {
	for _, m := range b.told() {
		for _, p := range m.GetParticipants().GetChanged() {
			if p.Identity != "ada" {
				all = append(all, fmt.Sprintf("%s %d %v with %d tracks", p.Identity, b.meeting.ParticipantID(p.Sid), p.State, len(p.Tracks)))
			}
		}
	}
	return all
}

func (b *bench) resumesWith(claims access.Claims) {
	b.resume(newSocket(), &hello{Hello: b.hello.Hello, claims: claims})
	b.settle()
}

// SCTP repeats a packet as soon as a path is back, while TCP may still be backing off.
func TestANewcomersPacketsWaitUntilTheClientHasReadOfHer(t *testing.T) {
	onBench(t, func(b *bench) {
		lossy := 0
		b.client.lossy = func() { lossy++ }
		b.socket.fake().stalled = true
		b.roomSays(`feed{events{actor:1 message{data:"a"}} events{joined{id:5 identity:"cy"}} events{actor:5 message{data:"b"}}}`)
		b.roomSays(`lossy{from:5}`)
		b.pass(3 * time.Second)
		if got := b.client.payloads(); got != "a" || lossy != 0 {
			t.Fatalf("before the news of Cy, the client gets %q and %d lossy packets", got, lossy)
		}
		b.socket.fake().stalled = false
		b.pass(100 * time.Millisecond)
		if got := b.client.payloads(); got != "ab" || lossy != 1 {
			t.Errorf("afterwards it gets %q and %d lossy packets", got, lossy)
		}
	})
}

func TestSomebodyWhoCameAndWentUnseenIsIntroducedForHerPacket(t *testing.T) {
	onBench(t, func(b *bench) {
		b.socket = nil
		b.roomSays(`feed{events{joined{id:5 identity:"cy"}} events{actor:5 message{}} events{left{participant:5 identity:"cy"}}}`)
		b.resumes()
		if story := b.story("cy", time.Second); !slices.Equal(story, []string{"ACTIVE", "from cy", "DISCONNECTED"}) {
			t.Errorf("the client hears %q", story)
		}
	})
}

func TestALeaversNextSessionWaitsForHisPacketsToo(t *testing.T) {
	onBench(t, func(b *bench) {
		b.client.deaf = true
		b.roomSays(`feed{events{actor:1 message{}} ` + bobReloads + ` events{actor:14 message{}}}`)
		story := b.story("bob", time.Second)
		if b.subscriptions.want(15) != nil {
			t.Error("the client is to get a track of somebody whom it does not know")
		}
		b.client.deaf = false
		story = append(story, b.story("bob", 3*time.Second)...)
		if !slices.Equal(story, []string{"ACTIVE", "from bob", "DISCONNECTED", "ACTIVE", "from bob"}) || b.subscriptions.want(15) == nil {
			t.Errorf("the client hears %q, and is to get %v", story, b.subscriptions.wanted)
		}
	})
}

func TestADepartureWaitsForPacketsThatWereHandedOver(t *testing.T) {
	onBench(t, func(b *bench) {
		const feed = `feed{events{actor:1 message{}} events{left{participant:1 identity:"bob"}}}`
		claims := b.lastToken()
		b.client.deaf = true
		b.roomSays(feed)
		next := b.resumesElsewhere(claims, func(next *bench) {
			next.hears(feed)
			next.asksOf(b)
		})
		story := next.story("bob", time.Second)
		b.client.deaf = false
		story = append(story, next.story("bob", 3*time.Second)...)
		if !slices.Equal(story, []string{"ACTIVE", "from bob", "DISCONNECTED"}) {
			t.Errorf("the client hears %q", story)
		}
	})
}

// Without the departure, livekit-client takes session 14 for older than session 2. With one too many, it drops the tracks of session 14.
func TestAResumeRepeatsAReplacedSessionsDepartureOnlyIfThatWasMissed(t *testing.T) {
	for _, crash := range []bool{false, true} {
		for _, missed := range []bool{true, false} {
			b := benchOf(t, "js")
			b.save()
			claims := b.lastToken()
			b.roomSays(`feed{` + bobReloads + `}`)
			if newer := b.lastToken(); !missed && newer.Call != nil {
				claims = newer
			}
			if crash {
				b = b.resumesElsewhere(claims, func(next *bench) {
					if next.position < b.position {
						next.hears(`feed{` + bobReloads + `}`)
					}
					next.hears(`recalled{sessions:1 transport{} roster{position:%d participants{id:3 identity:"ada"} participants{id:14 identity:"bob"}}}`, next.position)
				})
			} else {
				b.resumesWith(claims)
			}
			told := strings.Join(b.people(), ", ")
			if repeated := strings.HasPrefix(told, "bob 1 DISCONNECTED"); repeated != missed || !strings.Contains(told, "bob 14 ACTIVE") {
				t.Errorf("after a crash: %v, having missed it: %v, the client hears %s", crash, missed, told)
			}
		}
	}
}

func TestALeaveDuringAResumeKeepsHerPacketsForHerNextSession(t *testing.T) {
	b := benchOf(t, "js")
	b.takes(offerOf(t, "firefox"))
	b.commit()
	b.resumes()
	before := b.position
	b.roomSays(`feed{events{actor:1 message{data:"x"}}}`)
	b.pass(time.Second)
	stay := b.lastToken().Session
	b.clientSays(`leave{}`)
	if got := b.client.payloads(); got != "" || stay.Secret == nil || stay.Position != before || !b.eviction.told {
		t.Errorf("she has had %q, her token has %+v, and her session is kept: %v", got, stay, b.eviction.told)
	}
}

func TestPacketsGoOnOnceAResumeHasRestartedICE(t *testing.T) {
	b := benchOf(t, "js")
	offer := offerOf(t, "firefox")
	b.takes(offer)
	b.commit()
	b.resumes()
	b.roomSays(`feed{events{actor:1 message{data:"x"}}}`)
	restart := ufragLine.ReplaceAllString(offer.GetOffer().Sdp, "ice-ufrag:next")
	b.takes(&livekitpb.FromClient{Kind: &livekitpb.FromClient_Offer{Offer: &livekitpb.Description{Sdp: restart}}})
	b.pass(20 * time.Millisecond)
	if got, stay := b.client.payloads(), b.lastToken().Session; got != "x" || stay.Secret != nil {
		t.Errorf("she has had %q, and her token has %+v", got, stay)
	}
}

// libwebrtc acknowledges a packet on one thread, and hands it over later on another.
func TestANativeSDKGetsTimeForALeaversLastPacket(t *testing.T) {
	for _, pause := range []time.Duration{0, 100 * time.Millisecond} {
		b := benchOf(t, "node")
		b.roomSays(`feed{events{actor:1 message{}}}`)
		b.pass(pause)
		b.roomSays(`feed{events{left{participant:1 identity:"bob"}}}`)
		if story := b.story("bob", 300*time.Millisecond); slices.Contains(story, "DISCONNECTED") {
			t.Errorf("right after his packet, the client hears %q", story)
		}
		if story := b.story("bob", 300*time.Millisecond); !slices.Equal(story, []string{"DISCONNECTED"}) {
			t.Errorf("later it hears %q", story)
		}
	}
}
