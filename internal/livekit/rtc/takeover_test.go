package rtc

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// lastToken returns the claims of the newest token that the client has been sent.
func (b *bench) lastToken() (claims access.Claims) {
	for _, m := range b.told() {
		if m.GetToken() == "" {
			continue
		}
		claims = access.Claims{}
		if _, _, err := jwt.NewParser().ParseUnverified(m.GetToken(), &claims); err != nil {
			b.Fatal(err)
		}
	}
	return claims
}

// resumesElsewhere has another gateway take the call over with a token. Meanwhile plays the room and the last gateway, once it has asked them.
func (b *bench) resumesElsewhere(claims access.Claims, meanwhile func(next *bench)) *bench {
	next, now := &bench{TB: b.TB, client: b.client}, b.now
	t, err := testServer.newTakeover(&hello{Hello: &livekitpb.Hello{ParticipantSid: b.meeting.ParticipantSID(3), Client: b.hello.GetClient()}, claims: claims})
	if err != nil {
		b.Fatal(err)
	}
	err = errors.Join(t.attach(b.Context(), next.open), t.step(now))
	meanwhile(next)
	for ; err == nil && t.call == nil && now.Sub(b.now) < takeoverTimeout; now = now.Add(askInterval / 2) {
		err = t.step(now)
	}
	if err != nil || t.call == nil {
		b.Fatalf("there is no call (%v)", err)
	}
	next.call = t.call
	b.Cleanup(next.cancel)
	t.begin(newSocket())
	next.settle()
	return next
}

func (b *bench) hears(format string, args ...any) {
	b.queue(parse(&signalpb.ServerMessage{}, fmt.Sprintf(format, args...)))
}

// asksOf passes a successor's question on, and brings the answer back.
func (b *bench) asksOf(last *bench) {
	last.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Handover{Handover: b.answered[0]}})
	last.settle()
	b.hears(`feed{last:%d}`, last.position)
	b.position = last.position
	b.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Handover{Handover: last.answered[len(last.answered)-1]}})
}

// recalls gives the owner's answer, with some more tracks.
func (b *bench) recalls(tracks string) {
	b.hears(`feed{last:%d}`, b.position)
	b.hears(`recalled{sessions:1 counter:7 transport{} %s}`, strings.Replace(benchRoster, "position:10", fmt.Sprint("position:", b.position, " ", tracks), 1))
}

func (b *bench) commitMessages() (all string) {
	for _, change := range b.commit() {
		if m := change.GetMessage(); m.GetTopic() != model.NoteTopic {
			all += string(m.GetData())
		}
	}
	return all
}

// keepsCommitting plays a working room for a while.
func (b *bench) keepsCommitting(length time.Duration) (all string) {
	for end := b.now.Add(length); b.now.Before(end); b.pass(10 * time.Millisecond) {
		all += b.commitMessages()
	}
	return all
}

// crashes has another gateway go on from the last token, and from her messages in the feed.
func (b *bench) crashes() *bench {
	b.save()
	return b.resumesElsewhere(b.lastToken(), func(next *bench) {
		for _, event := range b.own {
			if event.Position > next.position {
				next.position = event.Position - 1
				next.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Feed{Feed: &signalpb.Feed{Events: []*signalpb.Event{event}}}})
			}
		}
		next.position, next.own = b.position, b.own
		next.recalls("")
	})
}

func TestAHandoverCommitsEachPacketOnce(t *testing.T) {
	onBench(t, func(b *bench) {
		claims := b.lastToken()
		b.sends("abc")
		b.pass(time.Second) // They have yet to commit.
		next := b.resumesElsewhere(claims, func(next *bench) { next.asksOf(b) })
		if b.ending == nil || !b.ending.moved {
			t.Fatalf("the first call's end is %v", b.ending)
		}
		next.sends("d")
		// The first gateway's first request gets in before the fence.
		next.roomSays(fmt.Sprintf(`feed{events{actor:3 counter:%d message{data:"a" sequence:1}}}`, b.requests[0].Counter))
		if next.requests[0].Counter <= b.requests[2].Counter+1<<31 || len(next.requests) != 1 {
			t.Fatalf("before its fence has committed, the successor asks for %v", next.requests)
		}
		if got := next.commitMessages(); got != "bcd" {
			t.Errorf("the successor commits %q", got)
		}
	})
}

func TestAHandoverDeliversEachPacketOnce(t *testing.T) {
	onBench(t, func(b *bench) {
		claims := b.lastToken()
		const feed = `feed{events{actor:1 message{data:"%s"}}}`
		b.roomSays(fmt.Sprintf(feed, "a"))
		b.pass(time.Second)
		b.client.deaf = true
		b.roomSays(fmt.Sprintf(feed, "b"))
		b.pass(time.Second)
		b.client.deaf = false
		next := b.resumesElsewhere(claims, func(next *bench) {
			for _, data := range []string{"a", "b"} {
				next.hears(feed, data)
			}
			next.asksOf(b)
			next.hears(feed, "c")
		})
		next.pass(time.Second)
		if got := b.client.payloads(); got != "abc" {
			t.Errorf("the client gets %q", got)
		}
	})
}

func TestAfterACrashNoPacketIsLostOrRepeated(t *testing.T) {
	onBench(t, func(b *bench) {
		claims := b.lastToken()
		const servers = `feed{events{message{data:"x"}}}`
		b.roomSays(servers)
		b.sends("ab") // The first commits, and the crash comes before either is acknowledged.
		b.client.inbound = nil
		next := b.resumesElsewhere(claims, func(next *bench) {
			next.hears(servers)
			next.hears(`feed{events{actor:3 counter:1 message{data:"a" sequence:1}} events{actor:1 message{data:"y"}}}`)
			next.recalls("")
		})
		marker := b.client.got[len(b.client.got)-1]
		next.clientSays(fmt.Sprintf(`sync{received{sequence:%d}}`, marker.Sequence))
		committed := next.commitMessages()
		next.pass(5 * time.Second)
		committed += next.commitMessages()
		if got := b.client.payloads(); committed != "b" || got != "xy" || marker.ParticipantSid == "" {
			t.Errorf("the successor commits %q, and the client gets %q", committed, got)
		}
	})
}

func TestARebuiltCallKeepsItsTracksAndAModeratorsMute(t *testing.T) {
	onBench(t, func(b *bench) {
		b.clientSays(`add_track{cid:"x" type:VIDEO source:SCREEN_SHARE}`)
		b.clientSays(`add_track{cid:"y" source:MICROPHONE}`)
		b.takes(offerOf(t, "firefox"))
		b.commit()
		claims, microphone := b.lastToken(), b.publications.all[1].sid
		// Meanwhile her screen has been ended, and her microphone muted.
		next := b.resumesElsewhere(claims, func(next *bench) {
			next.recalls(`tracks{id:9 participant:3 mid:"7" source:SOURCE_MICROPHONE codec:CODEC_OPUS muted:true layers{} attributes{key:"livekit.serial" value:"2"}}`)
		})
		var ended, muted string
		for _, m := range next.told() {
			ended, muted = ended+m.GetTrackEnded().GetSid(), muted+m.GetMute().GetSid()
		}
		if ended != b.publications.all[0].sid || muted != microphone {
			t.Errorf("the client is told to end %q, and to mute %q", ended, muted)
		}
		next.takes(offerOf(t, "firefox"))
		next.takes(offerOf(t, "firefox"))
		for _, change := range next.commit() {
			if change.GetPublish() != nil || change.GetUnpublish() != nil || change.GetMute() != nil {
				t.Errorf("the successor asks for %v", change)
			}
		}
		if next.subscriptions.slots[0].ssrc != b.subscriptions.slots[0].ssrc || next.subscriptions.slots[0].playing != 2 {
			t.Errorf("Bob's camera has moved to %+v", next.subscriptions.slots[0])
		}
	})
}

func TestAGatewayThatWakesToASuccessorLetsHerStay(t *testing.T) {
	onBench(t, func(b *bench) {
		b.roomSays(fmt.Sprintf(`feed{events{actor:3 counter:%d reconnected{extended:true}}}`, 1<<32+5))
		if b.ending == nil || !b.ending.moved {
			t.Errorf("the call's end is %v", b.ending)
		}
	})
}

func TestACallOutlastsItsSocketWhileItsChannelsAnswer(t *testing.T) {
	onBench(t, func(b *bench) {
		b.socket = nil
		for _, deaf := range []bool{false, true} {
			b.client.deaf = deaf
			for range 2 * resumeTicks {
				b.tick()
				b.pass(20 * time.Millisecond)
			}
			if ended := b.ending != nil; ended != deaf {
				t.Fatalf("the client is deaf: %v, and the call's end is %v", deaf, b.ending)
			}
		}
	})
}

func TestAGatewayThatIsCutOffTellsNobodyToJoinAgain(t *testing.T) {
	for _, cutOff := range []bool{true, false} {
		onBench(t, func(b *bench) {
			b.server = newTestServer()
			b.server.CutOff = func(string) bool { return cutOff }
			evicted, sock := session.Failure(signalpb.Error_CODE_RESUME, "use another"), newSocket()
			b.server.turnAway(sock, b.hello, &delegate.RefusedError{Why: evicted})
			if silent := len(sock.sent()) == 0; silent != cutOff {
				t.Errorf("the gateway is cut off: %v, and leaves a resume unanswered: %v", cutOff, silent)
			}
			b.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Closed{Closed: evicted}})
			b.pass(time.Second)
			if b.ending == nil || b.ending.moved != cutOff {
				t.Errorf("the gateway is cut off: %v, and the call's end is %v", cutOff, b.ending)
			}
		})
	}
}

func TestSilentChannelsEndNoCallWhileNoGatewayReachesAWorker(t *testing.T) {
	onBench(t, func(b *bench) {
		b.server, b.client.deaf = newTestServer(), true
		for _, blind := range []bool{true, false} {
			b.server.AllBlind = func() bool { return blind }
			for range 4 * deadTicks {
				b.tick()
			}
			if stays := b.ending == nil; stays != blind {
				t.Fatalf("all gateways are blind: %v, and the call's end is %v", blind, b.ending)
			}
		}
	})
}

func TestACrashLosesNoPacketOfWhichOnlyTheStartHasCome(t *testing.T) {
	onBench(t, func(b *bench) {
		large := strings.Repeat("0123456789", 6000)
		b.client.send(&livekitpb.DataPacket{User: &livekitpb.UserPacket{Payload: []byte(large)}})
		b.pass(100 * time.Millisecond)
		before := b.client.channels.Pending()
		got := b.commitMessages()
		b.pass(20 * time.Millisecond)
		if got != "" || b.client.channels.Pending() >= before {
			t.Fatalf("%d bytes have committed, and the client still has %d", len(got), before)
		}
		if got := b.crashes().crashes().keepsCommitting(5 * time.Second); got != large {
			t.Errorf("the successor commits %d bytes", len(got))
		}
	})
}

func TestACrashLosesNoPacketThatWaitsForOneWhichTheSDKWillRepeat(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("a")
		b.holdsBack()
		b.sends("cd")
		if got := b.keepsCommitting(time.Second); got != "a" || b.client.channels.Pending() > 0 {
			t.Fatalf("%q has committed, and %d bytes are unacknowledged", got, b.client.channels.Pending())
		}
		next := b.crashes()
		b.client.sequence = 1
		next.sends("b")
		if got := next.keepsCommitting(time.Second); got != "bcd" || len(next.messages.ledger.notes) > 0 {
			t.Errorf("the successor commits %q, and needs %d notes", got, len(next.messages.ledger.notes))
		}
	})
}

func TestANumberThatIsNeverSentHoldsLaterPacketsUpNoLongerAfterACrash(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("a")
		b.keepsCommitting(time.Second)
		next := b.crashes()
		next.keepTicking()
		b.client.sequence++
		next.sends("cd")
		if got := next.keepsCommitting(11 * time.Second); got != "cd" {
			t.Errorf("the successor commits %q", got)
		}
	})
}

func TestARefusedPacketHoldsNoneUpAfterACrash(t *testing.T) {
	onBench(t, func(b *bench) {
		b.sends("a", "nobody")
		b.answers(`feed{events{actor:3 counter:%d rejected{code:CODE_NOT_FOUND}}}`)
		b.keepsCommitting(time.Second)
		next := b.crashes()
		next.sends("b")
		if got := next.keepsCommitting(100 * time.Millisecond); got != "b" {
			t.Errorf("the successor commits %q", got)
		}
	})
}

func TestPacketsWithoutNumbersCommitOnceThroughACrash(t *testing.T) {
	onBench(t, func(b *bench) {
		for _, letter := range []byte("ab") {
			b.client.channels.Send(reliableLabel, session.Encode(&livekitpb.DataPacket{User: &livekitpb.UserPacket{Payload: []byte{letter}}}))
		}
		b.pass(100 * time.Millisecond)
		b.requests = b.requests[:1]
		got := b.commitMessages()
		b.client.inbound = nil
		got += b.crashes().keepsCommitting(5 * time.Second)
		if got != "ab" {
			t.Errorf("the room gets %q", got)
		}
	})
}

// The second of three gateways has asked for its fence, and died. That commits just after the owner has answered the third.
func TestASuccessorOutranksAPredecessorWhoseRequestCommitsLate(t *testing.T) {
	onBench(t, func(b *bench) {
		const predecessors = 1<<32 + 1<<31
		next := b.resumesElsewhere(b.lastToken(), func(next *bench) {
			next.recalls("")
			next.hears(`feed{events{actor:3 counter:%d reconnected{extended:true}}}`, predecessors)
		})
		if counter := next.requests[0].Counter; counter <= predecessors && next.ending == nil {
			t.Errorf("the room would never answer its fence, which has the counter %d", counter)
		}
	})
}

func TestAfterACrashTheGoSDKGetsWhatItsLastGatewayWasNeverSent(t *testing.T) {
	onBench(t, func(b *bench) {
		b.hello.Client = &livekitpb.Hello_Client{Sdk: goSDK}
		claims := b.lastToken()
		b.roomSays(`feed{events{actor:1 message{data:"a"}}}`)
		b.pass(time.Second)
		next := b.resumesElsewhere(claims, func(next *bench) {
			next.hears(`feed{events{actor:1 message{data:"a"}} events{actor:1 message{data:"b"}}}`)
			next.hears(`recalled{sessions:1 fed_through:%d transport{} %s}`, b.position, strings.Replace(benchRoster, "position:10", "position:12", 1))
		})
		next.pass(time.Second)
		if got := b.client.payloads(); got != "ab" {
			t.Errorf("the client gets %q", got)
		}
	})
}

func TestACrashInAStoreOutageLosesNoPacket(t *testing.T) {
	var got string
	onBench(t, func(b *bench) {
		claims := b.lastToken()
		b.sends("a")
		b.pass(time.Second)
		next := b.resumesElsewhere(claims, func(next *bench) { next.recalls("") })
		next.commit()
		next.sends("b")
		for range 10 {
			next.tick()
			next.pass(time.Second)
		}
		got = next.commitMessages()
	})
	if got != "ab" {
		t.Errorf("the successor commits %q", got)
	}
}

func TestASuccessorDoesNotWaitForAGatewayWhoseSessionTheOwnerHasSeenEnd(t *testing.T) {
	for fedThrough, wait := range map[int]time.Duration{0: 300 * time.Millisecond, 10: 0} {
		b := newBench(t)
		b.connect()
		b.save()
		next := b.resumesElsewhere(b.lastToken(), func(next *bench) {
			next.hears(`feed{last:%d}`, next.position)
			next.hears(`recalled{sessions:1 fed_through:%d transport{} %s}`, fedThrough, benchRoster)
		})
		if waited := next.now.Sub(b.now); waited != wait {
			t.Errorf("fed through %d, it has waited for %v", fedThrough, waited)
		}
	}
}
