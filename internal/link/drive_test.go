package link_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternwork/lantern/internal/credentials"
	"github.com/lanternwork/lantern/internal/link"
	"github.com/lanternwork/lantern/internal/tick"
)

func TestADrivenLinkCarriesMoreThanTheNetworkHoldsAndReportsItsEnd(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	check(credentials.Init(dir))
	worker, err := credentials.Load(filepath.Join(dir, string(credentials.Worker)))
	check(err)
	gateway, err := credentials.Load(filepath.Join(dir, string(credentials.Gateway)))
	check(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	poller, err := tick.Start(t.Context())
	check(err)

	var sent [][]byte
	for size := 1; size < 4<<20; size = size*3/2 + 1 {
		data := make([]byte, size)
		_, _ = rand.Read(data)
		sent = append(sent, data)
	}
	all := make(chan struct{})
	go link.Serve(t.Context(), listener, worker.ServerTLS(), func(c *link.Conn) {
		time.Sleep(50 * time.Millisecond) // The driver fills the network, and has to wait.
		for range sent {
			var m wrapperspb.BytesValue
			if c.Receive(&m) != nil {
				return
			}
			c.Send(&m)
		}
		<-all
	})

	c, err := link.Dial(link.WithDialer(t.Context(), poller), listener.Addr().String(), gateway.ClientTLS(credentials.Worker))
	check(err)
	received := 0
	err = c.Drive(func() {
		for _, data := range sent {
			c.SendFor("room", wrapperspb.Bytes(data), 0)
		}
	}, func(encoded []byte) error {
		var m wrapperspb.BytesValue
		if proto.Unmarshal(encoded, &m) != nil || !bytes.Equal(m.GetValue(), sent[received]) {
			t.Errorf("message %d came back changed", received)
		}
		received++
		if received == len(sent) {
			close(all)
		}
		return nil
	})
	if received != len(sent) || !errors.Is(err, io.EOF) {
		t.Errorf("%d of %d messages came back, and then %v", received, len(sent), err)
	}
}
