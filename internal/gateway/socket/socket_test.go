package socket

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/feed"
	"github.com/lanternwork/lantern/internal/tick"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// wire is a stream that the test works by hand, and the handler of the socket on it.
type wire struct {
	net.Conn
	socket *Socket
	serve  func()
	woken  atomic.Bool

	input   []byte
	eof     bool
	unspent int
	// room is how many more bytes the network takes.
	room           int
	gathered, sent []byte

	// heard describes each call to the handler.
	heard  []string
	pause  time.Duration
	closed bool
	// charged is the cost of all input, and each unit of it brings a pause of price.
	charged int
	price   time.Duration
}

func newWire(early ...byte) *wire {
	w := &wire{room: 1 << 30}
	w.socket = newSocket(w, early, new(Budget))
	w.socket.Start(w)
	return w
}

func (w *wire) Drive(serve func()) { w.serve = serve; w.woken.Store(true) }
func (*wire) Join(string)          {}
func (w *wire) Wake(tick.Priority) { w.woken.Store(true) }
func (w *wire) Ration(bytes int)   { w.unspent = bytes }
func (w *wire) Unspent() int       { return w.unspent }
func (w *wire) Close() error       { w.closed = true; return nil }

func (w *wire) Read(b []byte) (int, error) {
	n := copy(b[:min(len(b), w.unspent)], w.input)
	w.input, w.unspent = w.input[n:], w.unspent-n
	switch {
	case n > 0:
		return n, nil
	case w.eof && w.unspent > 0:
		return 0, io.EOF
	}
	return 0, tick.ErrWouldBlock
}

func (w *wire) Write(b []byte) (int, error) {
	w.gathered = append(w.gathered, b...)
	return len(b), nil
}

func (w *wire) Flush() (bool, error) {
	n := min(w.room, len(w.gathered))
	w.sent, w.gathered, w.room = append(w.sent, w.gathered[:n]...), w.gathered[n:], w.room-n
	return len(w.gathered) == 0, nil
}

func (w *wire) Receive(message []byte) time.Duration {
	if w.pause == 0 {
		w.heard = append(w.heard, string(message))
	}
	return w.pause
}

func (w *wire) Charge(cost int) time.Duration {
	w.charged += cost
	return time.Duration(cost) * w.price
}

func (w *wire) Reject(err error)   { w.heard = append(w.heard, "rejected: "+err.Error()) }
func (w *wire) Closed(lagged bool) { w.heard = append(w.heard, fmt.Sprint("closed, lagged: ", lagged)) }

// settle gives the socket the turns that it asks for.
func (w *wire) settle() {
	for w.woken.Swap(false) {
		w.serve()
	}
}

// feed hands over input in pieces of a size, with a turn after each.
func (w *wire) feed(input []byte, piece int) {
	for part := range slices.Chunk(input, piece) {
		w.input = append(w.input, part...)
		w.woken.Store(true)
		w.settle()
	}
}

func (w *wire) open(room int) {
	w.room = room
	w.woken.Store(true)
	w.settle()
}

// frames parses what has been sent, which must be whole frames.
func (w *wire) frames(t *testing.T) (frames []ws.Frame) {
	t.Helper()
	for sent := bytes.NewReader(w.sent); sent.Len() > 0; {
		header, err := ws.ReadHeader(sent)
		if err != nil || ws.CheckHeader(header, ws.StateClientSide) != nil || header.Length > int64(sent.Len()) {
			t.Fatalf("frame %d is broken: %v", len(frames), err)
		}
		payload := make([]byte, header.Length)
		_, _ = sent.Read(payload)
		frames = append(frames, ws.Frame{Header: header, Payload: payload})
	}
	return frames
}

func (w *wire) summary(t *testing.T) (sent []string) {
	t.Helper()
	for _, frame := range w.frames(t) {
		if code, _ := ws.ParseCloseFrameData(frame.Payload); frame.Header.OpCode == ws.OpClose {
			sent = append(sent, fmt.Sprint("close ", code))
		} else {
			sent = append(sent, fmt.Sprintf("%d %s", frame.Header.OpCode, frame.Payload))
		}
	}
	return sent
}

func frame(op ws.OpCode, fin bool, payload string) []byte {
	return ws.MustCompileFrame(ws.MaskFrame(ws.NewFrame(op, fin, []byte(payload))))
}

func message(payload string) []byte { return frame(ws.OpBinary, true, payload) }

const (
	closedCalmly = "closed, lagged: false"
	cutOff       = "closed, lagged: true"
)

var (
	largest  = strings.Repeat("x", MaxMessage)
	tooLarge = "rejected: " + ErrTooLarge.Error()
	breach   = []string{"close 1002"}
)

var awkwardCases = map[string]struct {
	input       [][]byte
	heard, sent []string
}{
	"messages of each length form": {
		input: [][]byte{message(""), message(largest[:125]), message(largest[:126]), message(largest[:65535]), message(largest)},
		heard: []string{"", largest[:125], largest[:126], largest[:65535], largest},
	},
	"control frames among fragments": {
		input: [][]byte{
			frame(ws.OpBinary, false, "a"), frame(ws.OpPing, true, "hi"), frame(ws.OpContinuation, false, ""),
			frame(ws.OpPong, true, "unasked"), frame(ws.OpContinuation, true, "b"), message("c"),
		},
		heard: []string{"ab", "c"}, sent: []string{"10 hi"},
	},
	"a frame that is too large": {input: [][]byte{message(largest + "x"), message("next")}, heard: []string{tooLarge, "next"}},
	"fragments that are too large together": {
		input: [][]byte{
			frame(ws.OpBinary, false, largest), frame(ws.OpContinuation, false, "x"), frame(ws.OpPing, true, ""),
			frame(ws.OpContinuation, true, "y"), message("next"),
		},
		heard: []string{tooLarge, "next"}, sent: []string{"10 "},
	},
	"text in fragments": {
		input: [][]byte{frame(ws.OpText, false, "a"), frame(ws.OpContinuation, true, "b"), message("next")},
		heard: []string{"rejected: " + ErrText.Error(), "next"},
	},
	"a close, and more after it": {
		input: [][]byte{message("a"), frame(ws.OpClose, true, "\x03\xe9bye"), message("b")},
		heard: []string{"a", closedCalmly}, sent: []string{"close 1001"},
	},
	"a close among fragments": {
		input: [][]byte{frame(ws.OpBinary, false, "a"), frame(ws.OpClose, true, "")},
		heard: []string{closedCalmly}, sent: []string{"close 0"},
	},
	"half a status":             {[][]byte{frame(ws.OpClose, true, "\x03")}, []string{closedCalmly}, breach},
	"a reserved status":         {[][]byte{frame(ws.OpClose, true, "\x03\xed")}, []string{closedCalmly}, breach},
	"a reason that is not text": {[][]byte{frame(ws.OpClose, true, "\x03\xe8\xff")}, []string{closedCalmly}, breach},
	"no mask":                   {[][]byte{ws.MustCompileFrame(ws.NewBinaryFrame([]byte("a")))}, []string{closedCalmly}, breach},
	"a reserved opcode":         {[][]byte{frame(3, true, "")}, []string{closedCalmly}, breach},
	"a reserved bit":            {[][]byte{{0xc2, 0x80, 0, 0, 0, 0}}, []string{closedCalmly}, breach},
	"a negative length":         {[][]byte{{0x82, 0xff, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}}, []string{closedCalmly}, breach},
	"a long ping":               {[][]byte{frame(ws.OpPing, true, largest[:126])}, []string{closedCalmly}, breach},
	"a ping in fragments":       {[][]byte{frame(ws.OpPing, false, "")}, []string{closedCalmly}, breach},
	"a stray continuation":      {[][]byte{frame(ws.OpContinuation, true, "a")}, []string{closedCalmly}, breach},
	"a message within another":  {[][]byte{frame(ws.OpBinary, false, "a"), message("b")}, []string{closedCalmly}, breach},
}

func expect(t *testing.T, what string, got []string, want ...string) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Errorf("%s %.60q, want %.60q", what, got, want)
	}
}

func TestAwkwardInputHoweverItIsCut(t *testing.T) {
	for name, c := range awkwardCases {
		t.Run(name, func(t *testing.T) {
			input := slices.Concat(c.input...)
			for _, piece := range []int{1 + len(input)/500, 3 + len(input)/100, len(input)} {
				w := newWire()
				w.feed(input, piece)
				expect(t, "heard", w.heard, c.heard...)
				expect(t, "sent", w.summary(t), c.sent...)
			}
		})
	}
}

// FuzzInput checks that no input breaks a socket, and that it does not matter how the input is cut.
func FuzzInput(f *testing.F) {
	for _, c := range awkwardCases {
		if input := slices.Concat(c.input...); len(input) < 1000 {
			f.Add(input, uint8(1))
		}
	}
	many, _ := pings(3*heldPongs, 2)
	f.Add(many, uint8(8*heldPongs-1))
	f.Add(many, uint8(200))
	f.Fuzz(func(t *testing.T, input []byte, piece uint8) {
		// Byte by byte, each ping has a turn of its own, and so a pong.
		single, whole, cut := newWire(), newWire(slices.Clone(input)...), newWire()
		single.feed(input, 1)
		whole.settle()
		cut.feed(input, 1+int(piece))
		all := single.summary(t)
		for w, turn := range map[*wire]int{whole: len(input), cut: 1 + int(piece)} {
			expect(t, "in pieces it heard", w.heard, single.heard...)
			// Of the pings that come in one turn, only the last are answered.
			sent, last := w.summary(t), min(len(all), heldPongs)
			if single.closed { // A close drops the pongs that have yet to leave.
				last = 1
			} else if turn <= heldPongs*len(frame(ws.OpPing, true, "")) {
				last = len(all)
			}
			expect(t, "in pieces it sent last", sent[max(len(sent)-last, 0):], all[len(all)-last:]...)
			if !isSubsequence(sent, all) {
				t.Errorf("in pieces it sent %.60q, which is no part of %.60q", sent, all)
			}
			if held := len(w.socket.input.unparsed) + len(w.socket.input.fragments); held > MaxMessage+2*ws.MaxHeaderSize+125 {
				t.Errorf("it holds %d bytes", held)
			}
		}
	})
}

// heldPongs is how many pongs may wait.
const heldPongs = 16

// pings returns numbered pings of a size, and the summary of their pongs.
func pings(count, size int) (input []byte, pongs []string) {
	for i := range count {
		payload := fmt.Sprintf("%0*d", size, i)
		input, pongs = append(input, frame(ws.OpPing, true, payload)...), append(pongs, "10 "+payload)
	}
	return input, pongs
}

func isSubsequence(part, all []string) bool {
	for _, item := range all {
		if len(part) > 0 && part[0] == item {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// FuzzOutput plays a script of sends and of room in the network. All must arrive whole and in order.
func FuzzOutput(f *testing.F) {
	f.Add([]byte{0, 200, 1, 3, 3, 0, 1, 255, 2, 0, 4, 1, 1, 0, 0, 255, 3, 0, 4, 255, 2, 0, 1, 9})
	f.Fuzz(func(t *testing.T, script []byte) {
		w := newWire()
		w.open(0)
		var want, got []string
		var log feed.Log
		position := uint64(0)
		for step := range slices.Chunk(script[:min(len(script), 80)&^1], 2) {
			text := strings.Repeat(string(rune('a'+len(want)%26)), 1+int(step[1])*int(step[1]))
			switch step[0] % 5 {
			case 0:
				encoded := marshal(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Waiting{Waiting: &signalpb.Waiting{Message: text}}})
				w.socket.Queue(encoded[:len(encoded)/3], encoded[len(encoded)/3:])
				want = append(want, text)
			case 1:
				keep := log.Add
				if step[1]%4 == 3 {
					keep = forOne
				}
				w.socket.Account(7, position+1, position+2, keep(marshal(&signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: text}}})))
				position, want = position+2, append(want, text)
			case 2:
				w.feed(frame(ws.OpPing, true, ""), 100)
			case 3:
				w.socket.Flush()
				w.settle()
			default:
				w.open(len(text))
			}
		}
		w.socket.End(nil)
		w.open(1 << 30)
		accounted := uint64(0)
		for _, frame := range w.frames(t) {
			var m signalpb.ServerMessage
			switch {
			case frame.Header.OpCode != ws.OpBinary:
			case proto.Unmarshal(frame.Payload, &m) != nil:
				t.Fatal("a message is broken")
			case m.GetFeed() == nil:
				got = append(got, m.GetWaiting().GetMessage())
			case m.GetEpoch() != 7 || m.GetFeed().GetFirst() != accounted+1:
				t.Fatalf("a feed of epoch %d goes on at %d, after %d", m.GetEpoch(), m.GetFeed().GetFirst(), accounted)
			default:
				accounted = m.GetFeed().GetLast()
				for _, event := range m.GetFeed().GetEvents() {
					got = append(got, event.GetMetadata().GetValue())
				}
			}
		}
		expect(t, "it sent", got, want...)
	})
}

func marshal(m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return encoded
}

func TestWhatIsQueuedWaitsForAFlushAndLeavesInOneWrite(t *testing.T) {
	w := newWire()
	w.socket.Queue([]byte("a"), nil)
	w.feed(message("a request"), 100)
	expect(t, "before the flush it sent", w.summary(t))
	w.socket.Queue([]byte("b"), []byte("c"))
	w.socket.Flush()
	w.serve()
	expect(t, "in one turn it sent", w.summary(t), "2 a", "2 bc")
}

func TestRestampedFeedsLeaveLast(t *testing.T) {
	w := newWire()
	w.socket.Account(7, 1, 2, feed.Selection{})
	w.socket.Queue(marshal(&signalpb.ServerMessage{Epoch: 7}), nil)
	w.socket.Account(7, 3, 4, feed.Selection{})
	w.socket.Restamp(8)
	w.socket.Flush()
	w.settle()
	var sent []string
	for _, frame := range w.frames(t) {
		var m signalpb.ServerMessage
		if err := proto.Unmarshal(frame.Payload, &m); err != nil {
			t.Fatal(err)
		}
		sent = append(sent, fmt.Sprintf("epoch %d: %d-%d", m.Epoch, m.GetFeed().GetFirst(), m.GetFeed().GetLast()))
	}
	expect(t, "it sent", sent, "epoch 7: 0-0", "epoch 8: 1-2", "epoch 8: 3-4")
}

func TestTheLastMessageIsNotOvertakenByTheClose(t *testing.T) {
	w := newWire()
	w.socket.End([]byte("bye"))
	w.socket.Queue([]byte("too late"), nil)
	w.feed(slices.Concat(message("in flight"), message(largest+"x"), frame(ws.OpPing, true, "")), 1000)
	expect(t, "it sent", w.summary(t), "2 bye", "close 1000")
	if w.closed {
		t.Error("it closed before the client had answered")
	}
	w.feed(frame(ws.OpClose, true, "\x03\xe8"), 1000)
	expect(t, "it heard", w.heard, closedCalmly)
	expect(t, "in all it sent", w.summary(t), "2 bye", "close 1000")
}

func TestAClientsCloseWaitsForTheFrameThatIsUnderWay(t *testing.T) {
	w := newWire()
	w.socket.Queue([]byte(largest), []byte(largest))
	w.socket.Queue([]byte("unwanted"), nil)
	w.socket.Flush()
	w.open(10)
	w.feed(frame(ws.OpClose, true, "\x03\xe8"), 1000)
	w.open(1 << 30)
	expect(t, "it sent", w.summary(t), "2 "+largest+largest, "close 1000")
	expect(t, "it heard", w.heard, closedCalmly)
}

func (w *wire) sweepFor(length time.Duration) {
	for range length / SweepEvery {
		w.socket.Sweep(0)
		w.settle()
	}
}

func TestPeersThatStallAreClosedAndSlowOnesAreNot(t *testing.T) {
	mute := newWire()
	mute.sweepFor(time.Hour)
	mute.socket.End(nil)
	mute.sweepFor(closeTimeout)
	expect(t, "within its time it heard", mute.heard)
	mute.sweepFor(SweepEvery)
	expect(t, "with no answer to its close it heard", mute.heard, closedCalmly)

	slow := newWire()
	slow.socket.Queue(make([]byte, 8*turnOutput), nil)
	slow.socket.Flush()
	for slow.open(0); len(slow.sent) < 4*turnOutput; slow.open(turnOutput) {
		slow.sweepFor(writeTimeout)
	}
	expect(t, "a slow reader's heard", slow.heard)
	if slow.socket.Offer([]byte("a cursor")) {
		t.Error("a lossy message was queued for a client that is behind")
	}
	slow.sweepFor(writeTimeout + SweepEvery)
	expect(t, "a stalled reader's heard", slow.heard, cutOff)
}

func TestAClientThatPingsAndNeverReadsHoldsLittleAndIsCutOff(t *testing.T) {
	input, pongs := pings(maxBacklog/125, 125)
	late, never := newWire(), newWire()
	for _, w := range []*wire{late, never} {
		w.open(0)
		w.feed(frame(ws.OpPing, true, "blocks"), turnInput)
		w.feed(input, turnInput)
	}
	late.open(1 << 30)
	expect(t, "it sent", late.summary(t), append([]string{"10 blocks"}, pongs[len(pongs)-heldPongs:]...)...)
	never.sweepFor(writeTimeout + SweepEvery)
	expect(t, "it heard", never.heard, cutOff)
}

func TestInputThatIsNoMessageIsPaidForToo(t *testing.T) {
	for name, input := range map[string][]byte{
		"pongs":           bytes.Repeat(frame(ws.OpPong, true, ""), 20000),
		"empty fragments": append(frame(ws.OpBinary, false, ""), bytes.Repeat(frame(ws.OpContinuation, false, ""), 20000)...),
		"what is skipped": message(largest + largest),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWire()
				w.price = time.Microsecond
				w.feed(input, len(input))
				if len(input)-len(w.input) > turnInput {
					t.Errorf("it read %d bytes before it had paid", len(input)-len(w.input))
				}
				for range 20 {
					time.Sleep(time.Second)
					synctest.Wait()
					w.settle()
				}
				if len(w.input) > 0 || w.charged <= len(input) {
					t.Errorf("of %d bytes %d are unread, and %d were charged", len(input), len(w.input), w.charged)
				}
			})
		})
	}
}

func TestALostConnectionDeliversWhatCameBeforeIt(t *testing.T) {
	w := newWire(message("with the upgrade")...)
	w.input, w.eof = slices.Concat(message("whole"), message("cut short")[:9]), true
	w.settle()
	expect(t, "it heard", w.heard, "with the upgrade", "whole", closedCalmly)
}

func TestAMessageThatIsPutOffHoldsBackTheRestButNoOutput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWire()
		w.pause = time.Second
		w.feed(slices.Concat(message("a"), message("b")), 1000)
		w.pause = 0
		w.socket.Queue([]byte("news"), nil)
		w.socket.Flush()
		w.feed(message("c"), 1000)
		expect(t, "during the pause it heard", w.heard)
		expect(t, "during the pause it sent", w.summary(t), "2 news")
		time.Sleep(time.Second)
		synctest.Wait()
		w.settle()
		expect(t, "afterwards it heard", w.heard, "a", "b", "c")
	})
}

func TestAPingIsAnsweredOnceByItsOwnPongOrALaterOne(t *testing.T) {
	w, answers := newWire(), ""
	for _, name := range []string{"a", "b", "c"} {
		w.socket.Ping(func() { answers += name })
	}
	w.settle()
	pings := w.frames(t)
	if len(pings) != 3 || pings[0].Header.OpCode != ws.OpPing {
		t.Fatalf("it has sent %v", pings)
	}
	for _, pong := range []struct{ payload, want string }{{"", ""}, {string(pings[0].Payload), "a"}, {string(pings[2].Payload), "abc"}} {
		w.feed(slices.Repeat(frame(ws.OpPong, true, pong.payload), 2), 1)
		if answers != pong.want {
			t.Errorf("after the pong %q, the answered pings are %q", pong.payload, answers)
		}
	}
}
