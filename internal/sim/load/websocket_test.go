package load

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/gobwas/ws"

	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

// trickle gives a few bytes at a time, and has nothing at every other read.
type trickle struct {
	bytes.Buffer
	step  int
	empty bool
}

func (t *trickle) Read(b []byte) (int, error) {
	t.empty = !t.empty
	if t.empty {
		return 0, poll.ErrWouldBlock
	}
	return t.Buffer.Read(b[:min(len(b), t.step)])
}

func TestMessagesSurviveBeingCutAnywhere(t *testing.T) {
	want := [][]byte{{}, []byte("short"), bytes.Repeat([]byte{1}, 126), bytes.Repeat([]byte{2}, 70_000), []byte("in two parts")}
	for _, step := range []int{1, 3, 1000, 1 << 20} {
		stream := &trickle{step: step}
		for _, message := range want[:4] {
			stream.Write(ws.MustCompileFrame(ws.NewBinaryFrame(message)))
		}
		for _, frame := range []ws.Frame{
			ws.NewFrame(ws.OpBinary, false, []byte("in two ")), ws.NewPongFrame(nil), ws.NewPingFrame([]byte("mark")),
			ws.NewFrame(ws.OpContinuation, true, []byte("parts")),
			ws.NewCloseFrame(nil), ws.NewBinaryFrame([]byte("after the close")),
		} {
			stream.Write(ws.MustCompileFrame(frame))
		}
		var got [][]byte
		var err error
		for socket := (webSocket{stream: stream}); err == nil; {
			var message []byte
			if message, err = socket.read(); message != nil {
				got = append(got, slices.Clone(message))
			}
		}
		if !errors.Is(err, io.EOF) || !slices.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("in steps of %d: got %d messages, and then %v", step, len(got), err)
		}
	}
}
