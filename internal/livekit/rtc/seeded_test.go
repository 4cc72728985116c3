package rtc

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/session"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// world is a room and a client, whose call goes from gateway to gateway. The bench is the present one.
type world struct {
	*bench
	random *rand.Rand
	token  access.Claims
	// log has the events after the bench's roster. open has the requests of all gateways, and decided is her last counter.
	log     []*signalpb.Event
	open    []*signalpb.Request
	decided uint64
	outage  bool
	// lastProgress is what the owner recalls of her last datagram. It keeps none if it is forgetful.
	lastProgress string
	forgetful    bool
	// She has sent hers, and Bob his. held has the packets that her SDK will repeat at the next resume.
	hers, his []string
	held      []*livekitpb.DataPacket
}

var seeds = flag.Int("seeds", 24, "how many schedules of faults to play")

const firstPosition = 11

func (w *world) append(e *signalpb.Event) {
	e.Position = firstPosition + uint64(len(w.log))
	w.log = append(w.log, e)
}

// decide commits the oldest request, as an owner would.
func (w *world) decide() {
	r := w.open[0]
	w.open = w.open[1:]
	if r.Counter <= w.decided {
		return
	}
	w.decided = r.Counter
	e := &signalpb.Event{Actor: 3, Counter: r.Counter}
	if m := r.Change.GetMessage(); m != nil {
		e.Kind = &signalpb.Event_Message{Message: proto.CloneOf(m)}
	} else if sub := r.Change.GetSubscribe(); sub != nil {
		e.Kind = &signalpb.Event_Subscribed{Subscribed: sub}
	}
	w.append(e)
}

func (w *world) feed(to *bench) {
	for _, e := range w.log[to.position+1-firstPosition:] {
		to.queue(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Feed{Feed: &signalpb.Feed{Events: []*signalpb.Event{proto.CloneOf(e)}}}})
	}
}

func (w *world) run(length time.Duration) {
	for range length / (5 * time.Millisecond) {
		for len(w.open) > 0 && !w.outage && w.random.IntN(4) > 0 {
			w.decide()
		}
		w.feed(w.bench)
		w.pass(5 * time.Millisecond)
		w.gather()
		if w.ending != nil && w.ending.moved { // A dead gateway's late request has outranked it, and the client resumes again.
			w.move(false)
		} else if w.ending != nil {
			w.Fatalf("the call has ended: %s", w.ending.why)
		}
	}
}

func (w *world) gather() {
	w.open, w.requests = append(w.open, w.requests...), nil
	if w.lastData != nil && !w.forgetful {
		w.lastProgress = w.progress()
	}
	if claims := w.lastToken(); claims.Call != nil {
		w.token = claims
	}
}

// move has another gateway take the call, from the last one if that is alive.
func (w *world) move(alive bool) {
	w.gather()
	last := w.bench
	w.bench = last.resumesElsewhere(w.token, func(next *bench) {
		w.feed(next)
		if alive {
			w.feed(last)
			last.settle()
		}
		if alive && last.ending == nil {
			next.asksOf(last)
			return
		}
		next.hears(`recalled{sessions:1 counter:%d transport{} %s %s}`, w.decided, w.lastProgress, strings.Replace(benchRoster, "position:10", fmt.Sprint("position:", next.position), 1))
		for len(w.open) > 0 && w.random.IntN(2) == 0 { // Some of the dead one's requests commit while its successor waits.
			w.decide()
		}
		w.feed(next)
	})
	w.open, last.requests = append(w.open, last.requests...), nil
	// What is left of them may come before the fence, and after it is too late.
	w.gather()
	w.keepTicking()
	if got := w.client.got; got != nil && !w.isGo() {
		w.clientSays(fmt.Sprintf(`sync{received{sequence:%d}}`, got[len(got)-1].Sequence))
	}
	w.repeat()
}

func (w *world) isGo() bool { return w.hello.GetClient().GetSdk() == goSDK }

func (w *world) repeat() {
	for _, packet := range w.held {
		w.client.channels.Send(reliableLabel, session.Encode(packet))
	}
	w.held = nil
}

func (w *world) text(n int) string {
	return fmt.Sprint(n, " ", strings.Repeat("x", []int{1, 1, 2000, 30_000}[w.random.IntN(4)]))
}

func (w *world) act() {
	switch choice := w.random.IntN(20); {
	case choice < 8:
		w.hers = append(w.hers, w.text(len(w.hers)))
		w.client.send(&livekitpb.DataPacket{User: &livekitpb.UserPacket{Payload: []byte(w.hers[len(w.hers)-1])}})
	case choice < 12 && !w.outage:
		w.his = append(w.his, w.text(len(w.his)))
		w.append(&signalpb.Event{Actor: 1, Kind: &signalpb.Event_Message{Message: &signalpb.AppMessage{Data: []byte(w.his[len(w.his)-1])}}})
	case choice < 14:
		w.client.channels.Send(lossyLabel, session.Encode(&livekitpb.DataPacket{User: &livekitpb.UserPacket{Payload: []byte("cursor")}}))
		if !w.forgetful {
			w.roomSays(`lossy{from:1 data:"cursor"}`)
		}
	case choice == 14 && w.messages.outbox.decided > 0:
		w.hers = append(w.hers, w.text(len(w.hers)))
		w.holdsBack()
		w.held = append(w.held, &livekitpb.DataPacket{Sequence: w.client.sequence, User: &livekitpb.UserPacket{Payload: []byte(w.hers[len(w.hers)-1])}})
	case choice == 15:
		w.outage = !w.outage
	case choice == 16:
		w.move(true)
	case choice > 16:
		w.outage = false // An owner recalls nothing in an outage.
		w.move(false)
	}
}

func TestPacketsArriveOnceAndInOrderThroughSeededFaults(t *testing.T) {
	playSeeds(t, func(w *world) { w.forgetful = true })
}

func TestPacketsArriveOnceAndInOrderAtUsrsctpThroughSeededFaults(t *testing.T) {
	playSeeds(t, func(w *world) { w.client.releases = true })
}

func TestPacketsArriveOnceAndInOrderAtTheGoSDKThroughSeededFaults(t *testing.T) {
	playSeeds(t, func(w *world) { w.client.releases, w.hello.Client = true, &livekitpb.Hello_Client{Sdk: goSDK} })
}

// Every crash takes the owner too, and she is sent no lossy packets.
func TestPacketsArriveOnceAndInOrderAtTheGoSDKThroughSeededFailuresOfWholeMachines(t *testing.T) {
	playSeeds(t, func(w *world) {
		w.forgetful, w.client.releases, w.hello.Client = true, true, &livekitpb.Hello_Client{Sdk: goSDK}
		w.save()
	})
}

func playSeeds(t *testing.T, prepare func(*world)) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b := newBench(t)
			b.connect()
			b.keepTicking()
			w := &world{bench: b, random: rand.New(rand.NewPCG(seed, 0))}
			prepare(w)
			b.client.lose = func([]byte) bool { return w.random.Float64() < float64(seed%3)*0.04 }
			w.run(time.Second)
			for range 80 {
				w.act()
				w.run(time.Duration(w.random.IntN(100)) * time.Millisecond)
			}
			w.outage = false
			if w.held != nil {
				w.resumes()
				w.repeat()
			}
			w.run(40 * time.Second)
			var committed []string
			for _, e := range w.log {
				if m := e.GetMessage(); m != nil && e.Actor == 3 && m.Topic != model.NoteTopic {
					committed = append(committed, string(m.Data))
				}
			}
			got := w.client.newest()
			repeated := w.isGo() && len(w.client.got) > len(got) // That SDK drops no copy.
			if !slices.Equal(committed, w.hers) || !slices.Equal(got, w.his) || repeated {
				t.Errorf("of her %d packets the room has %.3q, and of his %d she has %.3q", len(w.hers), committed, len(w.his), got)
			}
		})
	}
}
