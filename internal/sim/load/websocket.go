package load

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/gobwas/ws"

	"github.com/lanternwork/lantern/internal/sim/load/poll"
)

const (
	// leastBuffer holds most messages. One that has grown for a larger one is given up afterwards.
	leastBuffer = 1 << 10
	// maxMessage is the Go client's own limit.
	maxMessage = 64 << 20
)

// webSocket is the client's end of a WebSocket, on a stream that never blocks.
// Writes must come one at a time, and so must reads.
type webSocket struct {
	stream io.ReadWriter
	// buffer has been read, and parsed up to start. fragments is a message's earlier frames.
	buffer, fragments []byte
	start             int
	header            bytes.Reader
	// pinged takes each Ping frame, unless it is nil.
	pinged func(payload []byte)
}

func (w *webSocket) write(op ws.OpCode, payload []byte) error {
	frame, err := ws.CompileFrame(ws.MaskFrame(ws.NewFrame(op, true, payload)))
	if err == nil {
		_, err = w.stream.Write(frame)
	}
	return err
}

// read returns the next message, which is valid until the next call, or nil if there is none yet.
func (w *webSocket) read() ([]byte, error) {
	for {
		header, payload, err := w.frame()
		switch {
		case errors.Is(err, poll.ErrWouldBlock):
			return nil, nil
		case err != nil:
			return nil, err
		case header.OpCode == ws.OpClose:
			return nil, io.EOF
		case header.OpCode == ws.OpPing && w.pinged != nil:
			w.pinged(payload)
		case header.OpCode.IsControl(): // A Ping frame asks how far the client has read, which its next message tells.
		case !header.Fin:
			w.fragments = append(w.fragments, payload...)
		case w.fragments != nil:
			payload, w.fragments = append(w.fragments, payload...), nil
			return payload, nil
		default:
			return payload, nil
		}
	}
}

func (w *webSocket) frame() (header ws.Header, payload []byte, err error) {
	for {
		unparsed, missing := w.buffer[w.start:], 1
		if len(unparsed) >= ws.MinHeaderSize {
			w.header.Reset(unparsed)
			header, err = ws.ReadHeader(&w.header)
			switch have := w.header.Len(); {
			case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			case err != nil:
				return header, nil, err
			case header.Length+int64(len(w.fragments)) > maxMessage:
				return header, nil, fmt.Errorf("a message is longer than %d bytes", maxMessage)
			case int(header.Length) <= have:
				w.start = len(w.buffer) - have + int(header.Length)
				return header, w.buffer[len(w.buffer)-have : w.start], nil
			default:
				missing = int(header.Length) - have
			}
		}
		if err := w.fill(missing); err != nil {
			return header, nil, err
		}
	}
}

// fill reads once, with room for some more bytes at least.
func (w *webSocket) fill(room int) error {
	w.buffer, w.start = append(w.buffer[:0], w.buffer[w.start:]...), 0
	w.buffer = slices.Grow(w.buffer, max(room, leastBuffer-len(w.buffer)))
	n, err := w.stream.Read(w.buffer[len(w.buffer):cap(w.buffer)])
	w.buffer = w.buffer[:len(w.buffer)+n]
	if n > 0 {
		return nil
	}
	if len(w.buffer) == 0 && cap(w.buffer) > 32*leastBuffer {
		w.buffer = nil
	}
	return err
}
