package rtc

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// crashesAfter has a successor go on from a token. Bob has since sent some messages, and the owner recalls her last datagram.
func (b *bench) crashesAfter(claims access.Claims, messages []string, age time.Duration) *bench {
	return b.resumesElsewhere(claims, func(next *bench) {
		for _, data := range messages {
			next.hears(`feed{events{actor:1 message{data:%q}}}`, data)
		}
		next.hears(`recalled{sessions:1 transport{} fed_through:%d %s sent_age_ms:%d %s}`, next.position, b.progress(), age.Milliseconds(),
			strings.Replace(benchRoster, "position:10", fmt.Sprint("position:", next.position), 1))
	})
}

// progress returns what an owner recalls of her last datagram.
func (b *bench) progress() string {
	last := b.lastData
	return prototext.Format(&signalpb.Recalled{AcknowledgedThrough: last.GetAcknowledgedThrough(), SentThrough: last.GetSentThrough(), ChannelState: last.GetChannelState()})
}

func (b *bench) getsFromBob(messages ...string) {
	for _, data := range messages {
		b.roomSays(fmt.Sprintf(`feed{events{actor:1 message{data:%q}}}`, data))
		b.pass(100 * time.Millisecond)
	}
}

func TestAClientThatNamesNoSenderGetsNoPacketTwiceAndMissesNone(t *testing.T) {
	// It has had the last packet and forgotten that, or the network has just lost that one.
	for _, age := range []time.Duration{32 * time.Second, time.Second} {
		b := benchOf(t, "js")
		b.save()
		claims := b.lastToken()
		b.getsFromBob("x", "y")
		b.client.deaf = age < 30*time.Second
		b.getsFromBob("z")
		b.client.deaf = false
		next := b.crashesAfter(claims, []string{"x", "y", "z"}, age)
		next.clientSays(`sync{}`)
		next.pass(5 * time.Second)
		if got := b.client.payloads(); got != "xyz" {
			t.Errorf("after %v the client has %q", age, got)
		}
	}
}

func TestAfterACrashTheGoSDKGetsWhatItsGatewayHadYetToSend(t *testing.T) {
	b := benchOf(t, "go")
	b.save()
	claims, large := b.lastToken(), strings.Repeat("y", 60_000)
	b.getsFromBob("x")
	b.client.deaf = true
	b.getsFromBob(large, "z")
	b.client.deaf = false
	b.crashesAfter(claims, []string{"x", large, "z"}, 0).pass(2 * time.Second)
	if got := b.client.payloads(); got != "x"+large+"z" {
		t.Errorf("the client has %d bytes", len(got))
	}
}

func TestTheOwnerKeepsTheFeedFromWhereHerTokenWouldResume(t *testing.T) {
	onBench(t, func(b *bench) {
		before := b.position
		b.client.deaf = true
		b.getsFromBob("x", "y")
		b.save()
		b.tick()
		if b.keptAfter != before {
			t.Errorf("the feed is kept after %d, and she lacks all after %d", b.keptAfter, before)
		}
	})
}

func TestATokenThatIsSentAsAPacketComesDoesNotSkipThat(t *testing.T) {
	onBench(t, func(b *bench) {
		before := b.position
		b.client.deaf = true
		b.roomSays(`feed{events{attributes{participant:3}} events{actor:1 message{data:"x"}}}`)
		b.resumesElsewhere(b.lastToken(), func(next *bench) {
			if next.position > before+1 {
				t.Errorf("her token resumes at %d, and the packet is at %d", next.position, before+2)
			}
			next.recalls("")
		})
	})
}
