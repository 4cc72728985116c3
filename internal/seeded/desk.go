package seeded

import (
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// desk is a gateway that a test works by hand, for one room that has no media and
// that the world does not watch. So the room may end, and people may be removed.
type desk struct {
	process
	w        *World
	room     string
	links    map[*Worker]*simConn
	sessions []*deskSession
	// carried is the size of all that workers have sent.
	carried int
	// rosters has the updates of the gateway's copies.
	rosters []*clusterpb.RosterUpdate
	// If subscription is set, the gateway keeps lists of recipients under that number.
	subscription uint64
	lists        [4][]uint64
}

// deskSession keeps what a worker has said on one session.
type deskSession struct {
	d    *desk
	id   uint64
	link *simConn

	attached *signalpb.Attached
	closed   *signalpb.Error
	moved    *logpb.TransferToken
	outcome  *signalpb.Event
	assigned *clusterpb.SealedAssignment
	jobs     *clusterpb.AgentAnswer
	detached bool
	// events are without the data of large messages.
	events   []*signalpb.Event
	position uint64
	lossy    []*signalpb.LossyMessage
	refusals []*signalpb.Refusal
	// ofCalls has the messages for the gateway of a LiveKit call.
	ofCalls []*signalpb.ServerMessage
	// guestLists has the length of each list, and held counts the times that a guest was told to wait.
	guestLists []int
	held       int

	secret  []byte
	counter uint64
}

// newDesk starts a world with no other room.
func newDesk() *desk { return deskOf(1) }

func deskOf(seed uint64) *desk {
	d := &desk{w: New(seed), room: "desk", links: map[*Worker]*simConn{}}
	d.w.Run(time.Second)
	return d
}

func changeOf(text string) *signalpb.Change {
	change := &signalpb.Change{}
	if err := prototext.Unmarshal([]byte(text), change); err != nil {
		panic(err)
	}
	return change
}

// claim returns nil if the store has no such room.
func (d *desk) claim() *logpb.Claim {
	if stored := d.w.Store.table.Room(d.room); stored != nil {
		return stored.Claim
	}
	return nil
}

func (d *desk) log() *logpb.Log { return received(d.w.Store.table.Room(d.room).Log(0, true)) }
func (d *desk) owner() *Worker  { return d.w.workerOf(d.claim().Owner) }

// move has the owner killed or drained, and waits for the next.
func (d *desk) move(how func(*Worker)) {
	epoch := d.claim().Epoch
	how(d.owner())
	d.w.Until(func() bool { return d.claim().GetEpoch() != epoch })
	d.w.Run(3500 * ms)
}

func (d *desk) send(claim *logpb.Claim, m *clusterpb.ToWorker) *deskSession {
	sw := d.w.workerOf(claim.Owner)
	if !d.links[sw].open() {
		near, far := d.w.link(&d.process, &sw.process, ms)
		d.links[sw] = near
		sw.serve(far)
		listen(near, func(m *clusterpb.FromWorker) {
			d.carried += proto.Size(m)
			for _, id := range d.recipients(m) {
				d.sessions[id-1].handle(m)
			}
			for _, item := range m.GetWelcomes().GetItems() {
				attached := &signalpb.Attached{Participant: item.Participant, Route: item.Route}
				proto.Merge(attached, m.GetWelcomes().Common)
				d.sessions[item.Session-1].attached = attached
			}
			if update := m.GetRoster(); update != nil {
				d.rosters = append(d.rosters, update)
			}
		})
	}
	s := &deskSession{d: d, id: uint64(len(d.sessions) + 1), link: d.links[sw]}
	d.sessions, m.Session, m.Subscription = append(d.sessions, s), s.id, d.subscription
	s.link.Send(m)
	return s
}

func (d *desk) recipients(m *clusterpb.FromWorker) []uint64 {
	switch delivery := m.GetDelivery(); {
	case delivery.GetSubscription() == 0:
		return m.Sessions
	case delivery.Subscription != d.subscription:
		return nil
	case len(m.Sessions) > 0:
		d.lists[delivery.List] = m.Sessions
	}
	return d.lists[m.GetDelivery().List]
}

func (s *deskSession) handle(m *clusterpb.FromWorker) {
	switch message := m.GetMessage(); {
	case m.GetDetach() != nil:
		s.detached = true
	case m.GetOutcome() != nil:
		s.outcome = m.GetOutcome()
	case m.GetAssignment() != nil:
		s.assigned = m.GetAssignment()
	case m.GetAgentAnswer() != nil:
		s.jobs = m.GetAgentAnswer()
	case message.GetAttached() != nil:
		s.attached = message.GetAttached()
		s.position = max(s.position, s.attached.GetRoster().GetPosition())
	case message.GetRefusal() != nil:
		s.refusals = append(s.refusals, message.GetRefusal())
	case message.GetGuests() != nil:
		s.guestLists = append(s.guestLists, len(message.GetGuests().Guests))
	case message.GetWaitingRoom() != nil:
		s.held++
	case message.GetLossy() != nil:
		s.lossy = append(s.lossy, message.GetLossy())
	case message.GetHandover() != nil, message.GetRecalled() != nil, message.GetFlush() != 0:
		s.ofCalls = append(s.ofCalls, message)
	case message.GetClosed() != nil:
		s.closed, s.moved = message.GetClosed(), m.GetTransferToken()
	case m.GetDelivery() != nil:
		s.d.w.Require(m.GetDelivery().Position >= s.position, "P2", "a feed goes back from %d to %d", s.position, m.GetDelivery().Position)
		s.position = m.GetDelivery().Position
		if len(m.GetDelivery().Event) > 0 {
			event := &signalpb.Event{}
			mustUnmarshal(m.GetDelivery().Event, event)
			if len(event.GetMessage().GetData()) > 1000 {
				event.GetMessage().Data = nil
			}
			s.events = append(s.events, event)
		}
	}
}

// open follows the room from owner to owner until one answers. It returns nil
// if there is no room, and none is to be created.
func (d *desk) open(create bool, first func(epoch uint64) *clusterpb.ToWorker) *deskSession {
	for end := d.w.Now + time.Minute; d.w.broken == ""; d.w.Run(5 * ms) {
		d.w.Require(d.w.Now < end, "P1", "no owner of %s answers", d.room)
		if claim := d.claim(); claim != nil {
			s := d.send(claim, first(claim.Epoch))
			answered := func() bool {
				return s.attached != nil || s.closed != nil || s.outcome != nil || s.assigned != nil || s.jobs != nil
			}
			d.w.Until(func() bool { return answered() || s.detached || !s.link.open() })
			if answered() {
				return s
			}
		} else if create {
			d.w.Gateways[0].shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: &clusterpb.Locate{Room: d.room, Create: true}}})
		} else {
			return nil
		}
	}
	return &deskSession{d: d}
}

// locate puts the question to the store that a gateway would for a command, and leaves it time to answer.
func (d *desk) locate(m *clusterpb.Command) {
	m.Room = d.room
	d.w.Gateways[0].shards.Send(0, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Locate{Locate: room.Question(m)}})
	d.w.Run(50 * ms)
}

// command returns a rejection as not found if there is no room.
func (d *desk) command(m *clusterpb.Command) *signalpb.Event {
	m.Room = d.room
	if m.Id == 0 {
		m.Id = d.w.random.Uint64()
	}
	s := d.open(m.Create, func(epoch uint64) *clusterpb.ToWorker {
		m.Epoch = epoch
		return &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: m}}
	})
	if s == nil {
		return &signalpb.Event{Kind: &signalpb.Event_Rejected{Rejected: &signalpb.Error{Code: signalpb.Error_CODE_NOT_FOUND}}}
	}
	return s.outcome
}

// admin makes a change that must take effect.
func (d *desk) admin(change string) {
	outcome := d.command(&clusterpb.Command{Change: changeOf(change)})
	d.w.Require(outcome.GetRejected() == nil, "schedule", "%s is answered with %v", change, outcome)
}

// endAndForget ends the meeting, and waits until its log has gone.
func (d *desk) endAndForget() {
	d.admin(`end {}`)
	d.w.Until(func() bool { return d.claim() == nil })
}

// admission is a token that was issued just now.
func (d *desk) admission(identity string) *clusterpb.Admission {
	return &clusterpb.Admission{
		Participant: &signalpb.Participant{Identity: identity}, Grants: &signalpb.Grants{Publish: true, Subscribe: true},
		Transport: &signalpb.Transport{Fingerprint: make([]byte, 32)},
		IssuedUs:  d.w.clock().UnixMicro(), ExpiresUs: d.w.clock().Add(5 * time.Minute).UnixMicro(),
	}
}

func (d *desk) attach(a *clusterpb.Attach) *deskSession {
	s := d.open(a.Admission != nil && a.MeetingId == 0 || a.Recoverable, func(epoch uint64) *clusterpb.ToWorker {
		a.Room, a.Epoch = d.room, epoch
		return &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Attach{Attach: a}}
	})
	d.w.Run(50 * ms)
	s.secret = a.Secret
	return s
}

func (d *desk) join(admission *clusterpb.Admission) *deskSession {
	secret := binary.BigEndian.AppendUint64(make([]byte, room.SecretSize-8), d.w.random.Uint64())
	return d.attach(&clusterpb.Attach{Secret: secret, Admission: admission})
}

// resume returns the participant's next session.
func (s *deskSession) resume() *deskSession {
	next := s.d.attach(&clusterpb.Attach{Secret: s.secret, Participant: s.attached.GetParticipant(), Position: s.position})
	next.counter, next.position = s.counter, max(next.position, s.position)
	return next
}

// resumeAll returns the next sessions of some participants, which resume in one batch.
func (d *desk) resumeAll(earlier []*deskSession) (next []*deskSession) {
	resumes := &clusterpb.Resumes{Room: d.room, Epoch: d.claim().Epoch}
	link := d.send(d.claim(), &clusterpb.ToWorker{}).link
	for _, s := range earlier {
		n := &deskSession{d: d, id: uint64(len(d.sessions) + 1), link: link, position: s.position, secret: s.secret, counter: s.counter}
		d.sessions, next = append(d.sessions, n), append(next, n)
		resumes.Items = append(resumes.Items, &clusterpb.Resumption{Session: n.id, Secret: s.secret, Participant: s.attached.Participant, Position: s.position})
	}
	link.Send(&clusterpb.ToWorker{Subscription: d.subscription, Kind: &clusterpb.ToWorker_Resumes{Resumes: resumes}})
	return next
}

// hangUp ends the session as a gateway does that has lost the client.
func (s *deskSession) hangUp() {
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Detach{Detach: &clusterpb.Detach{}}})
}

func (s *deskSession) submit(change *signalpb.Change) {
	s.counter++
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Request{Request: &signalpb.Request{Counter: s.counter, Change: change}}})
}

// ask returns the code of the change's rejection, which is 0 if it took effect.
func (s *deskSession) ask(change string) (code signalpb.Error_Code) {
	s.submit(changeOf(change))
	s.d.w.Until(func() bool {
		return slices.ContainsFunc(s.events, func(e *signalpb.Event) bool {
			code = e.GetRejected().GetCode()
			return e.Actor == s.attached.GetParticipant() && e.Counter == s.counter
		})
	})
	s.d.w.Run(20 * ms)
	return code
}

// heard returns the topics of the messages in the feed.
func (s *deskSession) heard() (topics []string) {
	for _, e := range s.events {
		if m := e.GetMessage(); m != nil {
			topics = append(topics, m.Topic)
		}
	}
	return topics
}
