package poll_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

func TestAStreamCarriesMoreThanTheKernelHolds(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	sent := make([]byte, 16<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	go func() { // It echoes everything once it has it all, and closes.
		if conn, err := listener.Accept(); err == nil {
			all, _ := io.ReadAll(io.LimitReader(conn, int64(len(sent))))
			_, _ = conn.Write(all)
			_ = conn.Close()
		}
	}()
	conn, err := net.Dial("tcp", listener.Addr().String())
	must(err)
	poller, err := poll.New(time.Now())
	must(err)
	defer poller.Close()

	stream, end := &poll.Stream{Conn: conn}, error(poll.ErrWouldBlock)
	defer stream.Close()
	var got bytes.Buffer
	must(poller.Watch(stream, func() { _, end = got.ReadFrom(stream) }))
	_, err = stream.Write(sent)
	must(err)
	for began := time.Now(); errors.Is(end, poll.ErrWouldBlock) && time.Since(began) < time.Minute; time.Sleep(100 * time.Microsecond) {
		poller.Poll()
	}
	if end != nil || !bytes.Equal(got.Bytes(), sent) {
		t.Errorf("%d of %d bytes came back, and then %v", got.Len(), len(sent), end)
	}
}
