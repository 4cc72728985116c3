package rtc

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// departureMemory outlasts the time for which a socket can be dead unnoticed, and then the wait for a resume.
	departureMemory = time.Minute
	// dispatchTime lets an SDK take a message that its WebSocket has read, since another thread may answer pings.
	dispatchTime = 50 * time.Millisecond
	// maxTokenDepartures bounds the held departures that a token lists.
	maxTokenDepartures = 128
)

// acquaintances keeps the news of people in step with their packets, which go by another path.
//
// A client takes a packet from somebody whom it does not know for the app's server's, and drops a leaver's open streams. So a
// sender's first packet waits until the socket has acknowledged the news of her, and her departure until SCTP has acknowledged her last.
type acquaintances struct {
	call          *participantSession
	subscriptions *subscriptions
	deliveries    *deliveries

	// The client has read of everybody up to the id known. question is nil unless it is being asked about more.
	known    uint32
	question *question
	// held has the departures that have yet to be sent, and told the recent others. Both are in order.
	held, told []departure
	// withheld has the sessions of those who have come back, while their earlier departures are held. A client knows only one for an identity.
	withheld map[uint32]bool
	// All departures through toldThrough have been sent, but the held ones. comeback says that news of a leaver's next session is being sent.
	toldThrough uint64
	comeback    bool
}

// question is a ping behind the news of everybody up to an id.
type question struct{ through uint32 }

type departure struct {
	// who describes her as she was, with no tracks. due says that the client is to be sent that while the departure is held.
	who    *livekitpb.ParticipantInfo
	due    bool
	id     uint32
	reason livekitpb.DisconnectReason
	// position is the departure's own, and lastPacket that of her last packet which was still on its way, or 0.
	position, lastPacket uint64
	toldAt               time.Time
}

// newAcquaintances begins with a client that is sent the roster, before it can have data channels.
func newAcquaintances(s *participantSession, ss *subscriptions, ds *deliveries) *acquaintances {
	a := &acquaintances{call: s, subscriptions: ss, deliveries: ds, withheld: map[uint32]bool{}, toldThrough: s.position}
	ss.withheld = a.withheld
	a.known = a.highestID()
	return a
}

func (a *acquaintances) highestID() (id uint32) {
	if all := a.call.roster.Participants; len(all) > 0 {
		id = all[len(all)-1].Id
	}
	for _, d := range a.held {
		id = max(id, d.id)
	}
	return id
}

// knows takes 0 for a sender who needs no introduction.
func (a *acquaintances) knows(id uint32) bool { return id <= a.known && !a.withheld[id] }

// doubt says that the client may not know somebody. An open question may then have come before the news of her.
func (a *acquaintances) doubt(id uint32) {
	a.known = min(a.known, id-1)
	if a.question != nil {
		a.question.through = min(a.question.through, id-1)
	}
}

// introduce reports whether the client knows somebody, and otherwise asks it. All news that is due must have been sent.
func (a *acquaintances) introduce(id uint32) bool {
	if id > a.known && a.question == nil {
		q := &question{through: max(a.highestID(), id)}
		a.question = q
		answered := func() {
			if a.question == q {
				a.known, a.question = max(a.known, q.through), nil
			}
		}
		a.call.whenRead(func() { a.call.after(dispatchTime, answered) })
	}
	return a.knows(id)
}

func sameIdentity(identity string) func(departure) bool {
	return func(d departure) bool { return d.who.Identity == identity }
}

func (a *acquaintances) arrive(p *signalpb.Participant) {
	a.doubt(p.Id)
	a.comeback = a.comeback || slices.ContainsFunc(a.told, sameIdentity(p.Identity))
	if slices.ContainsFunc(a.held, sameIdentity(p.Identity)) {
		a.withheld[p.Id] = true
	}
}

// depart takes the event of somebody who is still in the roster, or who left before this gateway had the call.
func (a *acquaintances) depart(event *signalpb.Event, who *livekitpb.ParticipantInfo) {
	left := event.GetLeft()
	d := departure{who: who, id: left.Participant, reason: model.Reason(left.Reason), position: event.Position}
	d.lastPacket = a.deliveries.lastOf(d.id)
	d.due = d.id > a.known || slices.ContainsFunc(a.call.roster.Tracks, func(t *signalpb.Track) bool { return t.Participant == d.id })
	a.held = append(a.held, d)
}

// withholdSuccessors is for departures that are held after their people have come back.
func (a *acquaintances) withholdSuccessors() {
	left := map[string]bool{}
	for _, d := range a.held {
		if left[d.who.Identity] {
			a.withheld[d.id] = true
		}
		left[d.who.Identity] = true
	}
	for _, p := range a.call.roster.Participants {
		if left[p.Identity] && p.Id != a.call.self.GetId() {
			a.withheld[p.Id] = true
		}
	}
}

// dueDepartures returns what the client is to be sent of leavers.
func (a *acquaintances) dueDepartures() (changed []*livekitpb.ParticipantInfo) {
	for i := 0; i < len(a.held); i++ {
		switch d := &a.held[i]; {
		case a.withheld[d.id]:
		case !a.deliveries.owes(d.lastPacket) && a.deliveries.handingOver[d.id].IsZero():
			gone := proto.CloneOf(d.who)
			gone.State, gone.DisconnectReason, gone.Version = livekitpb.ParticipantInfo_DISCONNECTED, d.reason, uint32(d.position)
			changed = append(changed, gone)
			a.release(i)
			i--
		case d.due && !a.deliveries.awaitsSync(): // That may show that the client has her packets, and has seen her go.
			d.due, changed = false, append(changed, d.who)
			a.doubt(d.id)
		}
	}
	return changed
}

// nextRelease returns when a held departure may be due by the clock alone, or zero.
func (a *acquaintances) nextRelease() (next time.Time) {
	for _, d := range a.held {
		next = datachannel.Earliest(next, a.deliveries.handingOver[d.id])
	}
	return next
}

// release takes a held departure that is being sent, and lets the identity's next session follow.
func (a *acquaintances) release(i int) {
	d := a.held[i]
	d.toldAt = a.call.now
	a.held, a.told = slices.Delete(a.held, i, i+1), append(a.told, d)
	if len(a.withheld) == 0 {
		return
	}
	next := identified(a.call.roster.Participants, d.who.Identity).GetId()
	if later := slices.IndexFunc(a.held, sameIdentity(d.who.Identity)); later >= 0 {
		next, a.held[later].due = a.held[later].id, true
	}
	if a.withheld[next] {
		delete(a.withheld, next)
		a.doubt(next)
		a.comeback, a.subscriptions.changed = true, true
	}
}

// markTold follows all news that was due. It reports whether a token must come right behind that, as proof that the client has read it.
func (a *acquaintances) markTold() (needsToken bool) {
	needsToken = a.comeback && a.call.hello.showsNewestToken()
	a.toldThrough, a.comeback = a.call.position, false
	return needsToken
}

// describeTold returns what a token proves, or nil if that is too long.
func (a *acquaintances) describeTold() *livekitpb.Told {
	if len(a.held) > maxTokenDepartures {
		return nil
	}
	told := &livekitpb.Told{Through: a.toldThrough}
	for _, d := range a.held {
		told.Except = append(told.Except, d.id)
	}
	return told
}

// hasMissed reports that a client's token proves it not to have read a departure, nor therefore of the leaver's next session.
func hasMissed(read *livekitpb.Told, id uint32, position uint64) bool {
	return read != nil && (position > read.Through || slices.Contains(read.Except, id))
}

// repeatDepartures follows a resume. A departure would end the leaver's next session too, if the client knew that already.
// Yet without it, livekit-client may take the next session for an older one. So that one is repeated only if it was missed.
func (a *acquaintances) repeatDepartures(read *livekitpb.Told) {
	later := map[string]bool{}
	for _, p := range a.call.roster.Participants {
		later[p.Identity] = true
	}
	for i := range a.held {
		later[a.held[i].who.Identity], a.held[i].due = true, true
	}
	var again []departure
	for _, d := range slices.Backward(a.told) {
		if !later[d.who.Identity] || hasMissed(read, d.id, d.position) {
			again = append(again, d)
		}
		later[d.who.Identity] = true
	}
	slices.Reverse(again)
	a.held, a.told, a.question = append(again, a.held...), nil, nil
	a.withholdSuccessors()
}

// forgetDepartures has the token renewed if it is older than one that is forgotten, since nothing would mark that leaver's comeback.
func (a *acquaintances) forgetDepartures(renewed time.Time) {
	for len(a.told) > 0 && a.call.since(a.told[0].toldAt) > departureMemory {
		a.call.unsaved = a.call.unsaved || !renewed.After(a.told[0].toldAt)
		a.told = a.told[1:]
	}
}
