package link

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newCluster(t *testing.T) *credentials.Set {
	dir := filepath.Join(t.TempDir(), "credentials")
	if err := credentials.Init(dir); err != nil {
		t.Fatal(err)
	}
	return must(credentials.Load(filepath.Join(dir, "worker")))
}

// serve returns an address, and the server's end of each link made to it.
func serve(ctx context.Context, t *testing.T, set *credentials.Set) (string, <-chan *Conn) {
	listener, accepted := must(net.Listen("tcp", "127.0.0.1:0")), make(chan *Conn, 4)
	var serving sync.WaitGroup
	serving.Go(func() {
		Serve(ctx, listener, set.ServerTLS(), func(c *Conn) {
			accepted <- c
			<-c.Done()
		})
	})
	t.Cleanup(serving.Wait)
	return listener.Addr().String(), accepted
}

func pair(ctx context.Context, t *testing.T) (client, server *Conn) {
	set := newCluster(t)
	address, accepted := serve(ctx, t, set)
	client = must(Dial(ctx, address, set.ClientTLS(credentials.Worker)))
	t.Cleanup(client.Close)
	return client, <-accepted
}

func TestEachSendersMessagesArriveWholeAndInOrder(t *testing.T) {
	const senders, each = 4, 200
	client, server := pair(t.Context(), t)
	payload := func(n int) string {
		return strings.Repeat(string(rune('a'+n%26)), []int{0, 1, 2, 3, 100, 5000, 20_000, keptBuffer + 1}[n%8])
	}
	for sender := range uint32(senders) {
		go func() {
			m := &clusterpb.Datagram{Participant: sender}
			for n := range each {
				m.Data = append(m.Data[:0], payload(n)...) // Send must have kept nothing of it.
				client.Send(m)
			}
		}()
	}
	var next [senders]int
	for range senders * each {
		m := &clusterpb.Datagram{}
		if err := server.Receive(m); err != nil || string(m.Data) != payload(next[m.Participant]) {
			t.Fatalf("message %d of sender %d has %d bytes: %v", next[m.Participant], m.Participant, len(m.Data), err)
		}
		next[m.Participant]++
	}
}

func TestAPeerThatStopsReadingNeverBlocksASender(t *testing.T) {
	client, _ := pair(t.Context(), t)
	m := wrapperspb.Bytes(make([]byte, 8<<20))
	for range 3 * maxBacklog / len(m.Value) {
		client.Send(m)
	}
	if err := client.Receive(m); !errors.Is(err, ErrBacklog) {
		t.Errorf("the link ends with %v", err)
	}
}

func TestABadFrameEndsTheLink(t *testing.T) {
	for cause, frame := range map[string][]byte{
		"over the limit": {0xff, 0xff, 0xff, 0xff},
		"wire-format":    {0, 0, 0, 1, 0xff},
		"EOF":            {0, 0, 0, 9, 1},
	} {
		client, server := pair(t.Context(), t)
		must(client.conn.Write(frame))
		client.Close()
		if err := server.Receive(&wrapperspb.BytesValue{}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
		<-server.Done()
	}
}

func TestADeadlineOrTheServersEndEndsTheLink(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	client, _ := pair(ctx, t)
	client.SetReadDeadline(time.Now())
	if err := client.Receive(&wrapperspb.BytesValue{}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a deadline gives %v", err)
	}
	client, _ = pair(ctx, t)
	stop()
	if client.Receive(&wrapperspb.BytesValue{}) == nil {
		t.Error("the link outlives its server")
	}
}

func TestAStrangerNeverReachesTheHandler(t *testing.T) {
	set := newCluster(t)
	address, accepted := serve(t.Context(), t, set)
	config := set.ClientTLS(credentials.Worker)
	config.GetClientCertificate = newCluster(t).ClientTLS(credentials.Worker).GetClientCertificate
	// In TLS 1.3 a client finishes its handshake before the server has judged it.
	if c, err := Dial(t.Context(), address, config); err == nil && c.Receive(&wrapperspb.BytesValue{}) == nil || len(accepted) > 0 {
		t.Error("another cluster's certificate is accepted")
	}
}
