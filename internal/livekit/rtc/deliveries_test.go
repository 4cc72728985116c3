package rtc

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// story returns what the client hears of somebody in a while, in order.
func (b *bench) story(identity string, length time.Duration) (story []string) {
	for end := b.now.Add(length); b.now.Before(end); {
		seen := len(b.client.got)
		b.pass(time.Millisecond)
		for _, packet := range b.client.got[seen:] {
			story = append(story, fmt.Sprint("from ", packet.GetParticipantIdentity()))
		}
		for _, m := range b.told() {
			for _, p := range m.GetParticipants().GetChanged() {
				if p.Identity == identity {
					story = append(story, p.State.String())
				}
			}
		}
	}
	return story
}

// livekit-client looks a packet's sender up in its roster, and takes one that it does not find for the app's server.
func TestAMissedPacketComesFromSomebodyWhomTheClientKnows(t *testing.T) {
	onBench(t, func(b *bench) {
		b.recap(9, parse(&signalpb.Feed{}, `events{position:5 actor:7 message{}} events{position:6 left{participant:7 identity:"cynthia"}}`).Events)
		if story := b.story("cynthia", time.Second); !slices.Equal(story, []string{"ACTIVE", "from cynthia", "DISCONNECTED"}) {
			b.Errorf("the client hears %q", story)
		}
	})
}

func TestTheNewsOfADepartureWaitsForTheLeaversPacketsHoweverLongTheyTake(t *testing.T) {
	onBench(t, func(b *bench) {
		b.client.deaf = true
		b.roomSays(`feed{events{actor:1 message{}} events{left{participant:1 identity:"bob"}}}`)
		if told := b.people(); !slices.Equal(told, []string{"bob 1 ACTIVE with 0 tracks"}) {
			b.Errorf("at once the client hears %q", told)
		}
		story := b.story("bob", 30*time.Second)
		b.client.deaf = false
		story = append(story, b.story("bob", 3*time.Second)...)
		if !slices.Equal(story, []string{"from bob", "DISCONNECTED"}) {
			b.Errorf("the client hears %q", story)
		}
	})
}

func TestANewcomersPacketWaitsForASocketToAnnounceHer(t *testing.T) {
	onBench(t, func(b *bench) {
		b.socket = nil
		b.roomSays(`feed{events{actor:1 message{data:"a"}} events{joined{id:5 identity:"cy"}} events{actor:5 message{data:"b"}}}`)
		b.pass(time.Second)
		if got := b.client.payloads(); got != "a" {
			b.Errorf("with no socket the client gets %q", got)
		}
		b.resume(newSocket(), b.hello)
		if story := b.story("cy", time.Second); !slices.Equal(story, []string{"ACTIVE", "from cy"}) {
			b.Errorf("the client hears %q", story)
		}
	})
}

func TestAMissedPacketNamesASenderWhoHasJoinedAgain(t *testing.T) {
	onBench(t, func(b *bench) {
		b.recap(9, parse(&signalpb.Feed{}, `events{position:2 actor:7 message{}} events{position:3 actor:8 message{}} events{position:4 actor:9 message{}}
			events{left{participant:7 identity:"bob"}} events{left{participant:8 identity:"bob" hidden:true}}`).Events)
		b.pass(time.Second)
		from := func(packet *livekitpb.DataPacket, id uint32) bool {
			return packet.ParticipantSid == b.meeting.ParticipantSID(id)
		}
		if !slices.EqualFunc(b.client.got, []uint32{1, 8}, from) {
			b.Errorf("she is sent %v", b.client.got)
		}
	})
}
