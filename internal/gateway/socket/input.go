package socket

import (
	"bytes"
	"errors"
	"io"
	"sync"

	"github.com/gobwas/ws"
)

var (
	errIncomplete = errors.New("the next frame has yet to arrive whole")
	errCloseBody  = errors.New("a Close frame has half a status")
)

// input cuts a client's bytes into messages and control frames (RFC 6455, section 5).
type input struct {
	maxMessage int
	// unparsed is the caller's buffer, or the tail of one that has held a frame, while borrowed is set.
	unparsed []byte
	borrowed bool

	// fragmented is set between a message's frames, and fragments then has their payloads.
	fragmented bool
	fragments  []byte
	// rejected says that the rest of that message is skipped, and skip is what is left of its frame.
	rejected bool
	skip     int64
	// over is set after a Close frame or a breach of the protocol. Nothing counts from then on.
	over bool
	// frames counts those that have been taken or skipped since it was reset, and messages all that have been taken whole.
	frames, messages int
}

// add takes more bytes, which next may change. They are in use until keepRest.
func (in *input) add(more []byte) {
	in.borrowed = len(in.unparsed) == 0
	if in.borrowed {
		in.unparsed = more
	} else {
		in.unparsed = append(in.unparsed, more...)
	}
}

func (in *input) keepRest() {
	switch {
	case in.over:
		in.unparsed, in.fragments = nil, nil
	case len(in.unparsed) == 0:
		in.unparsed = nil
	case in.borrowed:
		in.unparsed = bytes.Clone(in.unparsed)
	}
}

// next returns a control frame or a whole binary message. After ErrText or ErrTooLarge
// it goes on with what follows that message.
func (in *input) next() (op ws.OpCode, payload []byte, err error) {
	for !in.over {
		skipped := min(in.skip, int64(len(in.unparsed)))
		in.unparsed, in.skip = in.unparsed[skipped:], in.skip-skipped
		header, rest, err := in.header()
		if err != nil {
			in.over = !errors.Is(err, errIncomplete)
			return 0, nil, err
		}
		if objection := in.objection(header); objection != nil {
			reported := in.rejected
			in.frames++
			in.unparsed, in.skip = rest, header.Length
			in.fragmented, in.rejected, in.fragments = !header.Fin, !header.Fin, nil
			if reported {
				continue
			}
			return 0, nil, objection
		}
		if int64(len(rest)) < header.Length {
			break
		}
		in.frames++
		payload, in.unparsed, in.borrowed = rest[:header.Length], rest[header.Length:], true
		ws.Cipher(payload, header.Mask, 0)
		switch {
		case header.OpCode == ws.OpClose:
			in.over = true
			return ws.OpClose, payload, checkClose(payload)
		case header.OpCode.IsControl():
			return header.OpCode, payload, nil
		case !header.Fin:
			in.fragmented, in.fragments = true, append(in.fragments, payload...)
			continue
		case in.fragmented:
			payload = append(in.fragments, payload...)
			in.fragmented, in.fragments = false, nil
		}
		in.messages++
		return ws.OpBinary, payload, nil
	}
	return 0, nil, errIncomplete
}

// expected returns the most that the message can come to of which next lacks the rest, or 0 while little of it is here.
func (in *input) expected() int {
	if len(in.unparsed)+len(in.fragments) <= smallMessage {
		return 0
	}
	if header, _, _ := in.header(); header.Fin && !in.fragmented { // With so many bytes, it is whole.
		return int(header.Length)
	}
	return in.maxMessage
}

// headerReader spares each frame two allocations.
type headerReader struct {
	bytes.Reader
	buffer [ws.MaxHeaderSize]byte
}

var headerReaders = sync.Pool{New: func() any { return new(headerReader) }}

func (in *input) header() (header ws.Header, rest []byte, err error) {
	if len(in.unparsed) == 0 {
		return header, nil, errIncomplete
	}
	reader := headerReaders.Get().(*headerReader)
	defer headerReaders.Put(reader)
	reader.Reset(in.unparsed)
	header, err = ws.ReadHeaderBuffer(reader, reader.buffer[:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return header, nil, errIncomplete
	}
	state := ws.StateServerSide
	if in.fragmented {
		state |= ws.StateFragmented
	}
	if err == nil {
		err = ws.CheckHeader(header, state)
	}
	return header, in.unparsed[len(in.unparsed)-reader.Len():], err
}

// objection returns why a frame's message is not for the gateway, or nil.
func (in *input) objection(header ws.Header) error {
	switch {
	case header.OpCode.IsControl():
		return nil
	case header.OpCode == ws.OpText:
		return ErrText
	case in.rejected || header.Length > int64(in.maxMessage-len(in.fragments)):
		return ErrTooLarge
	}
	return nil
}

func checkClose(payload []byte) error {
	switch len(payload) {
	case 0:
		return nil
	case 1:
		return errCloseBody
	}
	return ws.CheckCloseFrameData(ws.ParseCloseFrameData(payload))
}
