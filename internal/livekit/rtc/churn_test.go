package rtc

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/room/roster"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// churn is a room whose people come, send packets and go, and a client that follows them by identity, as LiveKit's SDKs do.
type churn struct {
	*bench
	random *rand.Rand
	log    []*signalpb.Event
	room   roster.Roster
	lastID uint32
	sent   []string

	// The client has its newest token, the sid of each identity, and the packets that it has not taken for copies.
	token  access.Claims
	sids   map[string]string
	got    []string
	newest uint32
}

func (c *churn) happens(format string, args ...any) {
	event := parse(&signalpb.Event{}, fmt.Sprintf(format, args...))
	event.Position = firstPosition + uint64(len(c.log))
	c.log = append(c.log, event)
	c.room.Apply(proto.CloneOf(event))
}

func (c *churn) feed(to *bench) {
	for _, e := range c.log[to.position+1-firstPosition:] {
		to.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Feed{Feed: &signalpb.Feed{Events: []*signalpb.Event{proto.CloneOf(e)}}}})
	}
}

// read has the client take what its socket has brought.
func (c *churn) read() {
	for _, m := range c.told() {
		if m.GetToken() != "" {
			c.token = access.Claims{}
			if _, _, err := jwt.NewParser().ParseUnverified(m.GetToken(), &c.token); err != nil {
				c.Fatal(err)
			}
		}
		for _, p := range m.GetParticipants().GetChanged() {
			switch known := c.sids[p.Identity]; {
			case known != "" && known != p.Sid:
				c.Fatalf("the client knows %s as %s, and is told that %s is %v", p.Identity, known, p.Sid, p.State)
			case p.State == livekitpb.ParticipantInfo_DISCONNECTED:
				delete(c.sids, p.Identity)
			default:
				c.sids[p.Identity] = p.Sid
			}
		}
	}
}

func (c *churn) run(length time.Duration) {
	for range length / (5 * time.Millisecond) {
		c.feed(c.bench)
		c.pass(5 * time.Millisecond)
		if c.ending != nil {
			c.Fatalf("the call has ended: %s", c.ending.why)
		}
		for _, packet := range c.client.got {
			if packet.Sequence <= c.newest {
				continue
			}
			c.newest, c.got = packet.Sequence, append(c.got, string(packet.User.Payload))
			if known := c.sids[packet.ParticipantIdentity]; known != packet.ParticipantSid {
				c.Fatalf("a packet comes from %s, and the client knows %s as %q", packet.ParticipantSid, packet.ParticipantIdentity, known)
			}
		}
		c.client.got = nil
		c.read()
	}
}

// reconnects has her resume at the same gateway, at one that is handed the call, or at one that follows a crash.
func (c *churn) reconnects(way int) {
	last := c.bench
	c.read()
	if way == 0 {
		c.resumesWith(c.token)
	} else {
		c.bench = last.resumesElsewhere(c.token, func(next *bench) {
			c.feed(next)
			if way == 1 {
				c.feed(last)
				next.asksOf(last)
				return
			}
			recalled := &signalpb.Recalled{Sessions: 1, Transport: new(signalpb.Transport), Roster: c.room.At(0, next.position)}
			recalled.AcknowledgedThrough, recalled.SentThrough = last.lastData.GetAcknowledgedThrough(), last.lastData.GetSentThrough()
			next.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Recalled{Recalled: recalled}})
		})
		c.lastData = cmp.Or(c.lastData, last.lastData)
	}
	c.clientSays(fmt.Sprintf(`sync{received{sequence:%d}}`, c.newest))
	c.endResume()
	c.read()
}

func (c *churn) act() {
	identity := []string{"bob", "cy", "di"}[c.random.IntN(3)]
	present := identified(c.room.Participants, identity)
	switch choice := c.random.IntN(20); {
	case choice < 2:
		c.client.deaf = !c.client.deaf
	case choice < 4:
		// A successor's first answer brings a token with new ceilings. A crash without that is a rejoin.
		c.socket.fake().stalled = !c.socket.fake().stalled && c.down.channels.Answers() > 0
	case choice < 7:
		c.reconnects(choice - 4)
	case present == nil:
		c.lastID++
		c.happens(`joined{id:%d identity:%q}`, c.lastID, identity)
	case choice < 12:
		c.happens(`left{participant:%d identity:%q}`, present.Id, identity)
	default:
		c.sent = append(c.sent, fmt.Sprint(len(c.sent), strings.Repeat(" ", 20_000*c.random.IntN(2))))
		c.happens(`actor:%d message{data:%q}`, present.Id, c.sent[len(c.sent)-1])
	}
}

func TestEveryPacketComesFromAKnownSessionThroughSeededChurn(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b := newBench(t)
			b.hello.Client.Sdk = int32(slices.Index(sdks, "js"))
			b.connect()
			c := &churn{bench: b, random: rand.New(rand.NewPCG(seed, 0)), room: roster.New(b.roster.At(0, 10)), lastID: 3}
			c.sids = map[string]string{"bob": b.meeting.ParticipantSID(1), "ada": b.meeting.ParticipantSID(3)}
			c.run(time.Second)
			for range 150 {
				c.act()
				c.run(time.Duration(c.random.IntN(3)*c.random.IntN(60)) * time.Millisecond)
			}
			c.client.deaf, c.socket.fake().stalled = false, false
			c.run(20 * time.Second)
			present := map[string]string{}
			for _, p := range c.room.Participants {
				present[p.Identity] = b.meeting.ParticipantSID(p.Id)
			}
			if !slices.Equal(c.got, c.sent) || !maps.Equal(c.sids, present) {
				t.Errorf("of %d packets she has %.3q. She knows %v, and the room has %v", len(c.sent), c.got, c.sids, present)
			}
		})
	}
}
