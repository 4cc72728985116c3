package rtc

import (
	"log/slog"
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// These let a client reach its rate while a commit takes 300 ms. What waits here is ahead of her next RPC.
const outboxSize, outboxBytes = 64, 192 << 10

// letter is a request for a packet, or for a note.
type letter struct {
	message *signalpb.AppMessage
	lossy   bool
	// refused is called, if it is set, when the room will never take the letter.
	refused func()
}

// outbox commits a client's packets once and in order, with many under way. They are asked
// for as a chain, so a passing refusal of one is that of all after it.
type outbox struct {
	*participantSession
	letters []*letter
	// asked counts the letters that await an answer. Unless halted is set, they are the first ones.
	asked int
	// halted says that some letter must be asked for again, after pause.
	halted bool
	pause  time.Duration
	// storeFull says that nothing has committed since a refusal for lack of space, which may last for as long as the meeting.
	storeFull bool
	// The counters of the present chain begin at first, and next would continue it.
	first, next uint64
	// decided is the number of the last packet that is done with.
	decided uint32
}

func (o *outbox) empty() bool { return len(o.letters) == 0 }

func (o *outbox) full() bool {
	bytes := 0
	for _, l := range o.letters {
		bytes += len(l.message.Data)
	}
	return len(o.letters) >= outboxSize || bytes >= outboxBytes
}

func (o *outbox) ask() {
	for ; !o.halted && o.asked < min(len(o.letters), outboxSize); o.asked++ {
		l, counter := o.letters[o.asked], o.session.NextCounter()
		if o.asked == 0 {
			o.first = counter
		} else if counter != o.next {
			return
		}
		o.next = counter + 1
		change := &signalpb.Change{Kind: &signalpb.Change_Message{Message: l.message}}
		// By the time of the post, the roster has all that came before the answer.
		o.session.RequestInChain(o.first, change, func(_ *signalpb.Event, why *signalpb.Error) { o.post(func() { o.answered(l, why) }) })
	}
}

func (o *outbox) answered(l *letter, why *signalpb.Error) {
	o.storeFull = why.GetCode() == signalpb.Error_CODE_FULL || o.storeFull && why != nil
	o.asked--
	if why.GetRetryAfterMs() != 0 {
		o.halted, o.pause = true, max(o.pause, retryAfter(why))
	} else {
		if why.GetCode() == signalpb.Error_CODE_LIMIT {
			slog.Warn("data packet refused", "protocol", "livekit", "room", o.meeting.Name, "identity", o.self.GetIdentity(), "why", why.GetMessage())
		}
		o.letters = slices.DeleteFunc(o.letters, func(other *letter) bool { return other == l })
		o.decided = max(o.decided, l.message.Sequence)
		if why != nil && l.refused != nil {
			l.refused()
		}
	}
	if o.halted && o.asked == 0 {
		o.after(o.pause, func() { o.halted, o.pause = false, 0 })
	}
}
