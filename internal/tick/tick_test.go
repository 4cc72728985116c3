package tick_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"github.com/lanternwork/lantern/internal/tick"
)

// pair returns both ends of a connection on a poller of its own.
func pair(ctx context.Context) (near, far net.Conn, err error) {
	poller, err := tick.Start(ctx)
	if err != nil {
		return nil, nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = listener.Close() }()
	if near, err = poller.DialContext(ctx, "tcp", listener.Addr().String()); err != nil {
		return nil, nil, err
	}
	far, err = poller.Listener(listener).Accept()
	return near, far, err
}

func mustPair(t *testing.T) (near, far net.Conn) {
	t.Helper()
	near, far, err := pair(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, end := range []net.Conn{near, far} {
		_ = end.SetDeadline(time.Now().Add(time.Minute))
	}
	return near, far
}

func TestConnectionsBehaveAsTheRuntimesDo(t *testing.T) {
	nettest.TestConn(t, func() (near, far net.Conn, stop func(), err error) {
		near, far, err = pair(t.Context())
		return near, far, func() { _, _ = near.Close(), far.Close() }, err
	})
}

func TestMoreThanTheBuffersHoldArrivesWhole(t *testing.T) {
	near, far := mustPair(t)
	sent := make([]byte, 32<<20)
	_, _ = rand.Read(sent)
	go func() {
		_, _ = near.Write(sent)
		_ = near.Close()
	}()
	time.Sleep(50 * time.Millisecond) // The writer fills the buffers, and has to wait.
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d of %d bytes, and %v", len(got), len(sent), err)
	}
}

// The last bytes and the close come as one event, or as two in either order with the read.
func TestACloseBehindTheLastBytesIsSeen(t *testing.T) {
	var tries sync.WaitGroup
	for i := range 100 {
		near, far := mustPair(t)
		tries.Go(func() {
			_, _ = near.Write([]byte("bye"))
			time.Sleep(time.Duration(i) * 30 * time.Microsecond)
			_ = near.Close()
		})
		tries.Go(func() {
			time.Sleep(time.Duration(i%10) * time.Millisecond)
			if got, err := io.ReadAll(far); err != nil || string(got) != "bye" {
				t.Errorf("got %q and %v", got, err)
			}
		})
	}
	tries.Wait()
}

func TestAWriteToAPeerThatHasGoneFails(t *testing.T) {
	near, far := mustPair(t)
	time.AfterFunc(50*time.Millisecond, func() { _ = far.Close() })
	_, err := near.Write(make([]byte, 64<<20))
	if failure, ok := errors.AsType[net.Error](err); !ok || failure.Timeout() {
		t.Errorf("got %v", err)
	}
}

func TestInputAfterAnyLullIsRead(t *testing.T) {
	near, far := mustPair(t)
	go func() { _, _ = io.Copy(far, far) }()
	for step := range 200 {
		time.Sleep(time.Duration(step) * 25 * time.Microsecond)
		if _, err := near.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		if _, err := near.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
}
