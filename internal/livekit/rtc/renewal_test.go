package rtc

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/media/handshake"
	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

const keylessOwner = `epoch:2 attached{attachment:2 participant:3 room:"r" route{ice_ufrag:"u" addresses:"192.0.2.1:1"}}`

// benchOf is a connected call of one SDK's, whose packet "a" has committed.
func benchOf(t *testing.T, sdk string) *bench {
	b := newBench(t)
	b.hello.Client.Sdk = int32(slices.Index(sdks, sdk))
	b.connect()
	b.sends("a")
	b.commit()
	return b
}

func (b *bench) askedToResume() bool {
	return slices.ContainsFunc(b.told(), func(m *livekitpb.ToClient) bool { return m.GetLeave().GetNext() == livekitpb.Leave_NEXT_RESUME })
}

func (b *bench) resumes() {
	b.resume(newSocket(), b.hello)
	b.settle()
}

// shakesHands ends a new handshake, and has its keys commit.
func (b *bench) shakesHands() {
	own, peer := bytes.Repeat([]byte{3}, 20), bytes.Repeat([]byte{4}, 20)
	b.up.agree(new(index.Keys), handshake.RecordKeys{Write: own, Read: peer, Next: 1}, nil)
	b.client.records, _ = datachannel.NewRecords(&livekitpb.Records{WriteKey: peer, ReadKey: own, Next: 1})
	b.roomSays(`route{keyed:true ice_ufrag:"u" addresses:"192.0.2.1:1"}`)
}

// restartsSCTP has the client begin another association, which numbers its chunks from a TSN.
func (b *bench) restartsSCTP(tsn uint32) {
	const tag, typeInit, typeHeartbeatAck, typeCookie = 9, 1, 5, 10
	c := b.client
	say := func(words ...uint32) {
		packet, _ := binary.Append(nil, binary.BigEndian, words)
		c.outbound, c.inbound = append(c.outbound, c.records.Seal(packet)), nil
		b.carry()
		b.settle()
	}
	say(0, 0, 0, typeHeartbeatAck<<24|4) // pion answers the old association's probes.
	say(0, 0, 0, typeInit<<24|20, tag, 1<<20, 1<<16|1, tsn)
	server, received := b.up.channels.Summary(), uint32(b.up.channels.Receipt())
	say(0, server.OwnTag, 0, typeCookie<<24|4)
	c.channels = datachannel.Restore(b.now, datachannel.Config{
		Lossy: lossyLabel, MaxMessage: maxPacket, Random: rand.Uint32, ReceiveLossy: func([]byte) {},
		Write: func(packet []byte) { c.outbound = append(c.outbound, c.records.Seal(packet)) },
	}, &livekitpb.Association{
		OwnTag: tag, PeerTag: server.OwnTag, NextTsn: tsn, Received: received, Exact: true,
		Channels: []*livekitpb.Association_Channel{{Label: reliableLabel}, {Stream: 2, Label: lossyLabel}},
	})
	if err := c.channels.Resume(); err != nil {
		b.Fatal(err)
	}
}

// renews plays a whole renewal, in which the client's SCTP loses some packets. Its new TSNs lie just below the old ones.
func (b *bench) renews(lost uint32) {
	b.roomSays(keylessOwner)
	b.resumes()
	b.shakesHands()
	b.client.sequence += lost
	b.restartsSCTP(1<<32 - 100)
}

func TestDroppedKeysAreRenewedOnlyOnceTheClientHasAllThatItWasSent(t *testing.T) {
	b := benchOf(t, "node")
	before := b.up.fingerprint
	b.client.deaf = true
	b.roomSays(`feed{events{actor:1 message{data:"x"}}}`)
	b.roomSays(keylessOwner)
	b.roomSays(`feed{events{actor:1 message{data:"y"}}}`)
	b.pass(time.Second)
	if b.askedToResume() {
		t.Fatal("the client is to restart while it lacks a packet")
	}
	b.client.deaf = false
	b.pass(3 * time.Second)
	if !b.askedToResume() || !b.movable() {
		t.Fatal("the client is not asked to resume, or no other gateway could take that")
	}
	b.resumes()
	if bytes.Equal(b.up.endpoint.Fingerprint, before) || b.movable() {
		t.Fatal("the resume has kept the certificate, or the old records")
	}
	b.shakesHands()
	b.restartsSCTP(1000)
	b.sends("b")
	if got, sent := b.client.payloads(), b.commitMessages(); got != "xy" || sent != "b" || b.ending != nil || b.lastToken().Call == nil {
		t.Errorf("the client has got %q and sent %q, and the call's end is %v", got, sent, b.ending)
	}
}

func TestAClientThatKeepsItsAssociationUnderNewKeysGoesOnWithIt(t *testing.T) {
	b := benchOf(t, "android")
	b.roomSays(keylessOwner)
	b.resumes()
	b.sends("b")
	b.shakesHands()
	if sent := b.keepsCommitting(2 * time.Second); sent != "b" || !b.movable() || b.askedToResume() {
		t.Errorf("the room has taken %q", sent)
	}
}

func TestPacketsThatARestartLostAreRepeatedAtAnotherGateway(t *testing.T) {
	b := benchOf(t, "android")
	b.client.deaf = true // Her token then has a position from before her packet "b".
	b.roomSays(keylessOwner)
	b.roomSays(`feed{events{actor:1 message{data:"x"}}}`)
	b.sends("b")
	b.commit()
	b.renews(1)
	if !b.askedToResume() {
		t.Fatal("the client is not asked for what it has lost")
	}
	next := b.crashes()
	next.client.deaf = false
	next.sends("d")
	next.client.sequence = 2
	next.sends("c")
	if sent := next.keepsCommitting(2 * time.Second); sent != "cd" {
		t.Errorf("the room has taken %q", sent)
	}
}

func TestAPacketThatARestartLostForGoodIsARejoin(t *testing.T) {
	b := benchOf(t, "node")
	b.renews(1)
	b.sends("c")
	sent := b.keepsCommitting(time.Second)
	b.now = b.now.Add(repeatWait)
	b.messages.tick()
	b.socket.answerPings()
	b.settle()
	sent += b.commitMessages()
	if sent != "" || b.ending == nil || b.ending.next != livekitpb.Leave_NEXT_REJOIN {
		t.Errorf("the room has taken %q, and the call's end is %v", sent, b.ending)
	}
}

func TestAClientThatCannotRenewItsKeysJoinsAgain(t *testing.T) {
	for name, play := range map[string]func(*bench){
		"the Go SDK": func(b *bench) {
			b.hello.Client.Sdk = goSDK
			b.roomSays(keylessOwner)
		},
		"Firefox": func(b *bench) {
			b.hello.firefox = true
			b.roomSays(keylessOwner)
		},
		"no handshake comes": func(b *bench) {
			b.roomSays(keylessOwner)
			b.resumes()
			for range deadTicks + 1 {
				b.tick()
			}
		},
		"the new keys may yet commit": func(b *bench) {
			b.roomSays(keylessOwner)
			b.resumes()
			b.shakesHands()
			b.up.keyed = false
			b.roomSays(keylessOwner)
		},
	} {
		b := benchOf(t, "js")
		play(b)
		if b.ending == nil || b.ending.next != livekitpb.Leave_NEXT_REJOIN {
			t.Errorf("%s: the call's end is %v", name, b.ending)
		}
	}
}

// With no relay her path has ended with the old owner, so she can acknowledge nothing before she resumes.
func TestAResumeRenewsKeysWithPacketsOnTheirWayAndLosesNone(t *testing.T) {
	const feed = `feed{events{actor:1 message{data:"x"}} events{message{data:"y"}}}`
	for _, elsewhere := range []bool{false, true} {
		b := benchOf(t, "node")
		b.save()
		claims, last := b.lastToken(), b
		b.client.deaf = true
		b.roomSays(feed)
		if elsewhere {
			b = last.resumesElsewhere(claims, func(next *bench) {
				next.hears(feed)
				next.asksOf(last)
			})
			b.commit()
		}
		b.roomSays(keylessOwner)
		b.resumes()
		if b.up.renewal != shaking {
			t.Fatal("the resume has renewed nothing")
		}
		b.client.deaf, b.client.inbound = false, nil
		b.shakesHands()
		b.restartsSCTP(1000)
		b.pass(time.Second)
		if got := b.client.payloads(); got != "xy" {
			t.Errorf("after a handover: %v, the client has got %q", elsewhere, got)
		}
	}
}
