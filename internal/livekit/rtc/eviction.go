package rtc

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"github.com/lanternwork/lantern/internal/gateway/delegate"
	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// A client drops its data channels when it joins again, and repeats nothing. So a stopping gateway
// first lets them run empty, and gives the client a token with which its next gateway can fetch what it misses meanwhile.

const (
	// A channel that has brought nothing for longQuiet is empty. A client that never pauses for that long gets choosyFor, and then shortQuiet must do.
	longQuiet, shortQuiet, choosyFor = 500 * time.Millisecond, 10 * time.Millisecond, 5 * time.Second
	// EvictionPatience is how long a call may wait for that, as through a store outage. Supervisors commonly allow a stop 30 s.
	EvictionPatience = 20 * time.Second
	// rejoinWait is how long a client may go on sending once it is told. livekit-client does so for up to 500 ms, so that not all come at once.
	rejoinWait = 3 * time.Second
	// missedWait bounds how long fetching the missed packets may hold a join up.
	missedWait = 3 * time.Second
)

// eviction is how far a stopping gateway has come with a call.
type eviction struct {
	// position is how far the room's messages have been passed on. That stops once withholding is set.
	position    uint64
	withholding bool
	// told says that the client has been told to join again.
	told bool
}

func (c *call) evict() {
	began := time.Now()
	c.post(func() { c.evictOnceEmpty(began) })
}

func (c *call) evictOnceEmpty(began time.Time) {
	waited, silence := time.Since(began), c.messages.silence()
	overdue, quiet := waited > EvictionPatience, silence > longQuiet || waited > choosyFor && silence > shortQuiet
	c.eviction.withholding = c.eviction.withholding || quiet || overdue
	if empty := quiet && c.messages.delivered(); !empty && !overdue {
		c.after(shortQuiet, func() { c.evictOnceEmpty(began) })
		return
	}
	if c.left {
		return
	}
	c.eviction.told = c.socket != nil
	c.news.sendStay(access.Stay{Secret: c.session.Resumption().GetSecret(), Position: c.eviction.position})
	c.send(rejoin(livekitpb.DisconnectReason_SERVER_SHUTDOWN, "").message())
	c.readLastPackets(rejoinWait)
}

// restOfFeed returns an evicted stay's events, from its eviction until a join replaced it.
func (s *Server) restOfFeed(r *http.Request, room string, stay access.Stay) ([]*signalpb.Event, error) {
	ctx, cancel := context.WithTimeout(r.Context(), missedWait)
	defer cancel()
	resume := &signalpb.Resume{Room: room, Life: stay.Life, Participant: stay.Participant, Secret: stay.Secret, Position: stay.Position}
	return delegate.RestOfFeed(ctx, s.Opener(r), resume)
}

// messagesFor returns the others' messages in the feed of her last stay. A sender who has joined again since gets the id that her client knows.
func (c *call) messagesFor(lastID uint32, feed []*signalpb.Event) (missed []*signalpb.Event) {
	newIDs := map[uint32]uint32{}
	for _, event := range feed {
		if left := event.GetLeft(); left != nil && !left.Hidden {
			newIDs[left.Participant] = identified(c.roster.Participants, left.Identity).GetId()
		}
	}
	for _, event := range feed {
		if event.GetMessage() != nil && event.Actor != lastID {
			event.Actor = cmp.Or(newIDs[event.Actor], event.Actor)
			missed = append(missed, event)
		}
	}
	return missed
}
