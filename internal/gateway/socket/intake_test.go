package socket

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gobwas/ws"
)

// These tests are of bug 4821.

const largeMessage = 1 << 20

func largeSender(budget *Budget, room string) *wire {
	w := &wire{room: 1 << 30}
	w.socket = newSocket(w, nil, budget)
	w.socket.SetLimits(largeMessage, maxBacklog)
	w.socket.Join(room)
	w.socket.Start(w)
	return w
}

func (w *wire) keeps() int { return len(w.socket.input.unparsed) + len(w.socket.input.fragments) }

// sampler keeps only the start of a large message, so that a test of many needs little memory.
type sampler struct{ *wire }

func (s sampler) Receive(message []byte) time.Duration {
	return s.wire.Receive(message[:min(len(message), 8)])
}

func TestHalfSentMessagesStayWithinOneBudgetAndAllArriveInTheEnd(t *testing.T) {
	text := strings.Repeat("x", largeMessage)
	for name, whole := range map[string][]byte{
		"one frame": message(text),
		"fragments": slices.Concat(frame(ws.OpBinary, false, text[:len(text)/2]), frame(ws.OpContinuation, true, text[len(text)/2:])),
	} {
		synctest.Test(t, func(t *testing.T) {
			budget, kept := new(Budget), 0
			var all []*wire
			for range 2 * maxIntake / largeMessage / 3 {
				w := largeSender(budget, "crowded")
				w.socket.handler, w.input = sampler{w}, whole[:len(whole)-1]
				w.settle()
				all, kept = append(all, w), kept+w.keeps()
			}
			if most := maxIntake/2 + len(all)*(smallMessage+turnInput); kept > most {
				t.Errorf("%s: one room's sockets keep %d bytes, want %d at most", name, kept, most)
			}
			neighbour := largeSender(budget, "another")
			neighbour.feed(whole, len(whole))
			if len(neighbour.heard) != 1 {
				t.Errorf("%s: another room's message waits", name)
			}

			for _, w := range all {
				w.input = whole[len(whole)-1-len(w.input):]
				time.Sleep(intakePause)
				w.woken.Store(true)
				w.settle()
				if !slices.Equal(w.heard, []string{text[:8]}) || w.keeps() > 0 {
					t.Fatalf("%s: heard %q, and %d bytes are kept", name, w.heard, w.keeps())
				}
			}
			if budget.intake.all != 0 || len(budget.intake.byRoom) > 0 {
				t.Errorf("%s: %d bytes are still reserved", name, budget.intake.all)
			}
		})
	}
}

func TestAMessageThatNeverEndsGivesItsMemoryBack(t *testing.T) {
	budget := new(Budget)
	w := largeSender(budget, "r")
	w.feed(message(strings.Repeat("x", largeMessage))[:largeMessage/2], largeMessage)
	for swept := time.Duration(0); swept <= intakeTimeout; swept += SweepEvery {
		if w.closed || budget.intake.all != largeMessage {
			t.Fatalf("after %v it is closed, or has %d bytes", swept, budget.intake.all)
		}
		w.socket.Sweep(0)
		w.settle()
	}
	if !w.closed || budget.intake.all != 0 {
		t.Errorf("it is open, or still has %d bytes", budget.intake.all)
	}
}

func TestTheStartOfTheNextMessageDoesNotKeepTheLastOnesBuffer(t *testing.T) {
	w := largeSender(new(Budget), "r")
	// The last read has both, and its buffer has space to spare.
	w.feed(append(message(strings.Repeat("x", largeMessage-100)), message("next")[0]), largeMessage)
	if kept := cap(w.socket.input.unparsed); len(w.heard) != 1 || kept > 64 {
		t.Errorf("heard %d messages, and one byte has %d behind it", len(w.heard), kept)
	}
}
