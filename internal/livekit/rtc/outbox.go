package rtc

import (
	"slices"
	"time"

	"github.com/lanternwork/lantern/proto/signalpb"
)

// outboxSize lets a client reach its rate while a commit takes 300 ms.
const outboxSize = 64

// letter is a packet for one recipient, or for the whole room if that has no id.
type letter struct {
	topic string
	data  []byte
	to    *signalpb.Participant
	// refused takes a refusal that is final, and returns whom to try instead, or nil.
	refused func(*signalpb.Participant, *signalpb.Error) *signalpb.Participant
}

// mayOvertake reports that a letter could reach somebody first, if she has joined again and an earlier one must be sent to her anew.
func (l *letter) mayOvertake(earlier *letter) bool {
	toHerNextStay := l.to.Identity == earlier.to.Identity && l.to.Id != earlier.to.Id
	return earlier.to.Id != 0 && (l.to.Id == 0 || toHerNextStay)
}

// outbox commits a client's packets once and in order, with many under way. They are asked
// for as a chain, so a passing refusal of one is that of all after it.
type outbox struct {
	*stay
	// places has an element for each letter.
	places  chan struct{}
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
}

func (s *stay) newOutbox() *outbox { return &outbox{stay: s, places: make(chan struct{}, outboxSize)} }

// add waits for a place, and so must not run on the call's goroutine.
func (o *outbox) add(l *letter) {
	select {
	case o.places <- struct{}{}:
		o.do(func() {
			o.letters = append(o.letters, l)
			o.ask()
		})
	case <-o.ctx.Done():
	}
}

func (o *outbox) empty() bool { return len(o.letters) == 0 }

func (o *outbox) ask() {
	for ; !o.halted && o.asked < len(o.letters); o.asked++ {
		l, counter := o.letters[o.asked], o.session.NextCounter()
		if o.asked == 0 {
			o.first = counter
		} else if counter != o.next || slices.ContainsFunc(o.letters[:o.asked], l.mayOvertake) {
			return
		}
		o.next = counter + 1
		change := &signalpb.Change{Kind: &signalpb.Change_Message{Message: &signalpb.AppMessage{Topic: l.topic, Data: l.data, To: l.to.Id}}}
		// By the time of the post, the roster has all that came before the answer.
		o.session.RequestInChain(o.first, change, func(_ *signalpb.Event, why *signalpb.Error) { o.post(func() { o.decided(l, why) }) })
	}
}

func (o *outbox) decided(l *letter, why *signalpb.Error) {
	o.storeFull = why.GetCode() == signalpb.Error_CODE_FULL || o.storeFull && why != nil
	again := why.GetRetryAfterMs() != 0
	if why != nil && !again {
		l.to = l.refused(l.to, why)
		again = l.to != nil
	}
	o.asked--
	if again {
		o.halted, o.pause = true, max(o.pause, retryAfter(why))
	} else {
		o.letters = slices.DeleteFunc(o.letters, func(other *letter) bool { return other == l })
		<-o.places
	}
	if o.halted && o.asked == 0 {
		o.after(o.pause, func() {
			o.halted, o.pause = false, 0
			o.ask()
		})
	}
	o.ask()
}
