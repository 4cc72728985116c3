package link

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link/memnet"
)

// inMemory runs a test on a link in virtual time.
func inMemory(t *testing.T, test func(t *testing.T, client, server *Conn)) {
	synctest.Test(t, func(t *testing.T) {
		set, network, accepted := newCluster(t), new(memnet.Network), make(chan *Conn)
		listener := network.Listen()
		go Serve(t.Context(), listener, set.ServerTLS(), func(c *Conn) {
			accepted <- c
			<-c.Done()
		})
		client := must(Dial(WithDialer(t.Context(), network), listener.Addr().String(), set.ClientTLS(credentials.Worker)))
		defer client.Close()
		test(t, client, <-accepted)
	})
}

func TestMessagesWaitForTheirTimeAndKeepTheirOrder(t *testing.T) {
	const ms = time.Millisecond
	inMemory(t, func(t *testing.T, client, server *Conn) {
		began := time.Now()
		expect := func(at time.Duration, words ...string) {
			t.Helper()
			for _, want := range words {
				var got wrapperspb.StringValue
				if err := server.Receive(&got); err != nil || got.GetValue() != want || time.Since(began) != at {
					t.Fatalf("got %q after %v, want %q after %v (%v)", got.GetValue(), time.Since(began), want, at, err)
				}
			}
		}
		client.SendWithin(wrapperspb.String("a"), 10*ms)
		client.SendWithin(wrapperspb.String("b"), 50*ms)
		expect(10*ms, "a", "b")

		client.SendWithin(wrapperspb.String("c"), 50*ms)
		time.Sleep(ms)
		client.Send(wrapperspb.String("d"))
		expect(11*ms, "c", "d")

		client.Pace(5 * ms)
		client.Send(wrapperspb.String("e"))
		expect(16*ms, "e")
		time.Sleep(20 * ms)
		if quiet := server.Quiet(); quiet != 20*ms {
			t.Errorf("quiet for %v", quiet)
		}
		client.Send(wrapperspb.String("f"))
		expect(36*ms, "f")
		client.Send(wrapperspb.String("g"))
		time.Sleep(ms)
		client.Send(wrapperspb.String("h"))
		client.Hurry()
		expect(37*ms, "g", "h")
	})
}

// A room sends far more than the peer takes, and pauses whenever it is told that it is full.
func TestAFloodedRoomDelaysNoOther(t *testing.T) {
	inMemory(t, func(t *testing.T, client, server *Conn) {
		flood, sent := wrapperspb.String(strings.Repeat("x", 16<<10)), 0
		for ; !client.Full("loud"); sent++ {
			client.SendFor("loud", flood, 0)
			synctest.Wait()
		}
		if backlog := client.Backlog(); backlog < RoomBudget || backlog > RoomBudget+2*writeSize+32<<10 || client.Full("quiet") {
			t.Errorf("the loud room was full at %d bytes, and the quiet one is full: %v", backlog, client.Full("quiet"))
		}
		waiting := client.Backlog() / len(flood.GetValue())
		client.SendFor("quiet", wrapperspb.String("quiet"), 0)
		client.Send(wrapperspb.String("control"))

		place := map[string]int{}
		for i := range sent + 2 {
			var got wrapperspb.StringValue
			if err := server.Receive(&got); err != nil {
				t.Fatal(err)
			}
			place[got.GetValue()] = i
		}
		// Both wait only for what had left the queue.
		if left := sent - waiting + 2*writeSize/len(flood.GetValue()); place["control"] > place["quiet"] || place["quiet"] > left {
			t.Errorf("of %d messages, control was number %d and the quiet room's %d", sent, place["control"], place["quiet"])
		}
		synctest.Wait()
		if client.Backlog() != 0 || client.Full("loud") {
			t.Error("it is still full")
		}
	})
}

func TestAMessageThatCannotBeEncodedCostsNoOtherItsLink(t *testing.T) {
	inMemory(t, func(t *testing.T, client, server *Conn) {
		client.Send(wrapperspb.String("Jos\xe9"))
		client.SendFor("r", wrapperspb.String("Jos\xe9"), 0)
		client.SendFor("other", wrapperspb.String("sound"), 0)
		var got wrapperspb.StringValue
		if err := server.Receive(&got); err != nil || got.GetValue() != "sound" {
			t.Errorf("got %q (%v)", got.GetValue(), err)
		}
	})
}
