package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/lanternwork/lantern/internal/cluster"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

type loopback struct {
	net.Dialer
	t testing.TB
}

func (l *loopback) Listen() net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(l.t, err)
	return listener
}

// BenchmarkHandoff times a failover's share in the gateway: from the store's
// word that some rooms have moved to one worker until all their 2,000 clients
// have an Attached. The fakes and the clients run in the same process, and are
// in the figure.
func BenchmarkHandoff(b *testing.B) {
	for _, rooms := range []int{150, 1} {
		b.Run(fmt.Sprint(rooms, " rooms"), func(b *testing.B) { benchmarkHandoff(b, rooms) })
	}
}

func benchmarkHandoff(b *testing.B, rooms int) {
	const clients = 2000
	r := newRig(b, 1)
	r.workers[0].keepsBatches.Store(true)
	r.startGateway()
	names := make([]string, rooms)
	var told sync.WaitGroup
	for i := range clients {
		names[i%rooms] = fmt.Sprint("room", i%rooms)
		c, _ := r.enter(names[i%rooms], uint32(i+1))
		go c.keepPinging()
		go func() {
			for {
				_, message, err := c.ws.Read(context.Background())
				if err != nil {
					return
				}
				if bytes.Contains(message, []byte("ufragufrag")) {
					told.Done()
				}
			}
		}()
	}
	common := &signalpb.Attached{Worker: "w1", Route: &signalpb.Route{Addresses: []string{"192.0.2.1:40000"}, Fingerprint: make([]byte, 32), Succession: make([]byte, 48)}}
	route := &signalpb.Route{IceUfrag: "ufragufrag", IcePassword: "a password of 24 letters", Ssrcs: make([]uint32, 12)}
	go func() {
		for s := range r.workers[0].inbox {
			answer := &clusterpb.Welcomes{Epoch: s.GetResumes().GetEpoch(), Common: common}
			for _, item := range s.GetResumes().GetItems() {
				answer.Items = append(answer.Items, &clusterpb.Welcome{Session: item.GetSession(), Participant: item.GetParticipant(), Route: route})
			}
			s.conn.Send(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Welcomes{Welcomes: answer}})
		}
	}()
	for b.Loop() {
		told.Add(clients)
		r.store.move(names, r.workers...)
		told.Wait()
	}
}

// linger keeps a client connected and reading until the benchmark ends.
func (c *caller) linger() {
	ctx := c.t.Context()
	go func() {
		for err := error(nil); err == nil; {
			_, _, err = c.ws.Read(ctx)
		}
	}()
	go c.keepPinging()
}

func (c *caller) keepPinging() {
	for c.ws.Write(c.t.Context(), websocket.MessageBinary, ping) == nil {
		time.Sleep(5 * time.Second)
	}
}

func (l *live) gatewayUsage() cluster.Usage {
	usage, err := l.Process("g1").Usage()
	must(l.t, err)
	return usage
}

// BenchmarkIdle measures a gateway process whose clients only ping.
func BenchmarkIdle(b *testing.B) {
	const clients, period = 10000, 10 * time.Second
	l := startLive(b, 4)
	empty := l.gatewayUsage()
	var joining sync.WaitGroup
	for first := range 10 {
		joining.Go(func() {
			for i := first; i < clients; i += 10 {
				l.enter(fmt.Sprint("room", i/10), fmt.Sprint(i)).linger()
			}
		})
	}
	joining.Wait()
	before := l.gatewayUsage()
	for b.Loop() {
		time.Sleep(period)
	}
	after := l.gatewayUsage()
	b.ReportMetric(float64(after.Resident-empty.Resident)/clients/1024, "KiB/client")
	b.ReportMetric((after.CPU-before.CPU).Seconds()/b.Elapsed().Seconds(), "cores")
}

// BenchmarkCrowd measures a gateway process while 1,500 people join one room
// in 10 s, and each publishes a microphone.
func BenchmarkCrowd(b *testing.B) {
	const clients, period = 1500, 10 * time.Second
	for b.Loop() {
		l := startLive(b, 1)
		before, began := l.gatewayUsage(), time.Now()
		var joining sync.WaitGroup
		for i := range clients {
			time.Sleep(time.Until(began.Add(period * time.Duration(i) / clients)))
			joining.Go(func() {
				c := l.enter("all hands", fmt.Sprint(i))
				c.publish()
				c.linger()
			})
		}
		joining.Wait()
		b.ReportMetric((l.gatewayUsage().CPU - before.CPU).Seconds(), "CPU-s")
	}
}
