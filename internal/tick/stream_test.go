package tick_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	mathrand "math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/tick"
)

// echo drives a stream that returns its input, and reads only while it can write.
func echo(s tick.Stream) {
	buffer := make([]byte, 20<<10)
	s.Drive(func() {
		done, err := s.Flush()
		for done && err == nil {
			var n int
			if n, err = s.Read(buffer); n > 0 {
				_, _ = s.Write(buffer[:n])
				done, err = s.Flush()
			}
		}
		if err != nil && !errors.Is(err, tick.ErrWouldBlock) {
			_ = s.Close()
		}
	})
}

// A lost edge or wake-up, in either direction, would leave one of these hanging.
func TestDrivenStreamsCarryBurstsBothWaysForSlowReaders(t *testing.T) {
	poller, err := tick.Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for name, wrap := range map[string]func(net.Listener) net.Listener{"polled": poller.Listener, "unpolled": tick.Unpolled} {
		t.Run(name, func(t *testing.T) {
			inner, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = inner.Close() }()
			var all sync.WaitGroup
			defer all.Wait()
			for range 4 {
				near, err := poller.DialContext(t.Context(), "tcp", inner.Addr().String())
				if err != nil {
					t.Fatal(err)
				}
				far, err := wrap(inner).Accept()
				if err != nil {
					t.Fatal(err)
				}
				echo(far.(tick.Stream))
				all.Go(func() { burst(t, near) })
			}
		})
	}
}

func burst(t *testing.T, conn net.Conn) {
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	sent := make([]byte, 8<<20)
	_, _ = rand.Read(sent)
	go func() {
		for rest := sent; len(rest) > 0; {
			n := min(len(rest), 1+mathrand.IntN(1<<mathrand.N(18)))
			_, _ = conn.Write(rest[:n])
			rest = rest[n:]
		}
	}()
	var got bytes.Buffer
	for got.Len() < len(sent) {
		time.Sleep(mathrand.N(30 * time.Millisecond))
		if _, err := io.CopyN(&got, conn, int64(min(len(sent)-got.Len(), 1+mathrand.N(2<<20)))); err != nil {
			t.Errorf("after %d bytes: %v", got.Len(), err)
			return
		}
	}
	if !bytes.Equal(got.Bytes(), sent) {
		t.Error("the bytes came back changed")
	}
}

func TestARationEndsATurnAndLosesNoInput(t *testing.T) {
	poller, err := tick.Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for name, wrap := range map[string]func(net.Listener) net.Listener{"polled": poller.Listener, "unpolled": tick.Unpolled} {
		t.Run(name, func(t *testing.T) {
			inner, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = inner.Close() }()
			client, err := net.Dial("tcp", inner.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			const size, ration = 10_000, 100
			_, _ = client.Write(make([]byte, size))
			_ = client.Close()
			conn, err := wrap(inner).Accept()
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = conn.Close() }()
			s, turns, over := conn.(tick.Stream), make(chan int, 2*size), false
			s.Drive(func() {
				if over {
					return
				}
				s.Ration(ration)
				got, err := io.ReadAll(s)
				turns <- len(got)
				over = !errors.Is(err, tick.ErrWouldBlock)
				if over {
					close(turns)
				} else if s.Unspent() == 0 {
					s.Wake(tick.Prompt)
				}
			})
			total, most := 0, 0
			for n := range turns {
				total, most = total+n, max(most, n)
			}
			if total != size || most > ration {
				t.Errorf("it read %d bytes, and up to %d in a turn", total, most)
			}
		})
	}
}
