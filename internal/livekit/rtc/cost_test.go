package rtc

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Each round has two packets for the client, a ping, and a change of talker. The client's own work is counted too.
func BenchmarkTwoSecondsOfACall(tb *testing.B) {
	b := newBench(tb)
	b.connect()
	b.keepTicking()
	for id := 10; id < 28; id += 2 {
		b.roomSays(fmt.Sprintf(`feed{events{joined{id:%d identity:"p%[1]d"}} events{published{id:%d participant:%[1]d codec:CODEC_OPUS layers{}}}}`, id, id+1))
	}
	for range 3 {
		b.takes(offerOf(tb, "chromium"))
		b.commit()
	}
	message := parse(&signalpb.ServerMessage{}, `feed{events{actor:1 message{data:"`+strings.Repeat("x", 200)+`"}}}`)
	ping, talker := parse(&livekitpb.FromClient{}, `ping{}`), uint32(0)
	for tb.Loop() {
		talker = (talker + 2) % 18
		b.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Talkers{Talkers: &signalpb.Talkers{Tracks: []uint32{11 + talker}}}})
		b.takes(ping)
		for range 2 {
			b.now, b.negotiator.awaited = b.now.Add(time.Second), 0
			b.settle()
			b.queue(message)
			b.settle()
			b.carry()
			b.settle()
		}
		b.socket.sent()
		b.client.got = nil
	}
	if b.ending != nil {
		tb.Fatal(b.ending.why)
	}
}
