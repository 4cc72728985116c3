package owner

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A link with more than lossyBacklog bytes waiting, of any room, is sent no lossy messages.
	lossyBacklog = 64 << 10
	// lossyWait lets a crowd's cursors share packets, and is under one frame of a screen.
	lossyWait = 10 * time.Millisecond
)

var (
	lossyDrops = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "lossy_dropped_total", Help: "Lossy messages that were not passed on, to a room or to one of its gateways, by reason.",
	}, []string{"reason"})

	lossyInvalid     = lossyDrops.WithLabelValues("invalid")
	lossySenderRate  = lossyDrops.WithLabelValues("sender_rate")
	lossyRoomRate    = lossyDrops.WithLabelValues("room_rate")
	lossyOwnerBehind = lossyDrops.WithLabelValues("owner_behind")
	lossyLinkBehind  = lossyDrops.WithLabelValues("link_behind")
)

// lossy passes on messages that skip the log, such as cursors. They are the first thing to be shed.
type lossy struct {
	*ownership
	audience *audience
	people   people
	// deliveries counts the room's messages, times their recipients.
	deliveries meter
}

func (l *lossy) relay(from *person, message *signalpb.LossyMessage) {
	to, recipients := l.addressees(message), len(l.people)-1
	if message.To != 0 {
		recipients = len(to)
	}
	senderRate, senderOver := from.lossyRate.with(1, room.LossyRate, room.LossyBurst, l.clock())
	// Half of the room's burst is kept for those who have waited longest, so that all senders get a turn.
	burst := room.LossyDeliveries / 8
	burst += int(int64(burst) * int64(min(l.clock()-from.lossyPassed, time.Second)) / int64(time.Second))
	deliveries, roomOver := l.deliveries.with(recipients, room.LossyDeliveries, burst, l.clock())
	tooLarge, forNobody := len(message.Topic)+len(message.Data) > room.MaxLossy, message.To != 0 && to == nil
	switch {
	case !room.MaySend(from.grants()) || tooLarge || forNobody:
		lossyInvalid.Inc()
	case senderOver > 0:
		lossySenderRate.Inc()
	case roomOver > 0:
		lossyRoomRate.Inc()
	default:
		from.lossyRate, from.lossyPassed, l.deliveries, message.From = senderRate, l.clock(), deliveries, from.id
		l.send(message, to)
	}
}

// addressees returns those of a message's recipients who can be reached.
func (l *lossy) addressees(message *signalpb.LossyMessage) (to []*person) {
	if message.To == 0 {
		return nil
	}
	ids := append([]uint32{message.To}, message.AlsoTo[:min(len(message.AlsoTo), len(l.people))]...)
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if p := l.people[id]; p != nil && !p.grants().GetHidden() {
			to = append(to, p)
		}
	}
	return to
}

// send takes no recipients for everybody but the sender.
func (l *lossy) send(message *signalpb.LossyMessage, to []*person) {
	message.AlsoTo = nil
	m := l.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Lossy{Lossy: message}})
	pass := func(g *Gateway, candidates []*Session) {
		m.Sessions = m.Sessions[:0]
		for _, s := range candidates {
			mayRead := to != nil || room.MayRead(s.person.grants())
			if s.person.id != message.From && !s.behind && mayRead {
				m.Sessions = append(m.Sessions, s.id)
			}
		}
		switch {
		case len(m.Sessions) == 0:
		case g.conn.Backlog() > lossyBacklog:
			lossyLinkBehind.Inc()
		default:
			g.conn.SendFor(l.name, m, min(l.audience.crowdWait(), lossyWait))
		}
	}
	for _, p := range to {
		message.To = p.id
		for i, s := range p.sessions {
			pass(s.gateway, p.sessions[i:i+1])
		}
	}
	if to != nil {
		return
	}
	for _, sub := range l.audience.subscriptions {
		pass(sub.gateway, sub.live)
	}
}
