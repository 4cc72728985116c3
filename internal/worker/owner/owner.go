package owner

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Owner runs one room under one epoch. It moves the room through its phases, and hands each
// commit, tick and message to the part whose job that is. A part uses only those above it.
type Owner struct {
	*ownership
	// acked is how far the store has said that the log is committed. Any goroutine may read it.
	acked atomic.Uint64
	// turn is held by whichever goroutine is acting as the owner, which it has been since turnBegan.
	turn      sync.Mutex
	turnBegan atomic.Int64
	// inboxEmptied is the last turn that left nothing in the inbox.
	inboxEmptied uint64

	journal     *journal
	retention   *retention
	webhooks    *webhooks
	people      people
	intake      *intake
	media       *plane.Room
	audience    *audience
	talkers     *talkers
	qualities   *qualities
	meters      *meters
	summaries   *summaries
	guestList   *guestList
	waitingRoom *waitingRoom
	demands     *demands
	playable    *playable
	views       *views
	transports  *transports
	attendance  *attendance
	meeting     *meeting
	lossy       *lossy
	calls       *calls
	flushes     *flushes
	requests    *requests
	recorders   *recorders
	bots        *bots
	movers      *movers
	reception   *reception
	// These are the two ends of a drain. They also change the owner's phase.
	incoming *incomingDrain
	outgoing *outgoingDrain

	takeover takeover
	regulars regulars
	released clusterpb.Release_Reason
	counted  headcount
	absent   atomic.Uint32
	lasting  atomic.Bool
}

// New returns an owner whose first Step loads the room. The preparation is nil unless the Assign continues one.
func New(host *Host, shard int, assign *clusterpb.Assign, prepared *Preparation) *Owner {
	shared := newOwnership(host, shard, assign)
	o := &Owner{ownership: shared, people: people{}}
	o.acked.Store(max(assign.Log.SnapshotPosition, assign.Log.First+uint64(len(assign.Log.Records))-1))
	o.intake = &intake{ownership: shared, people: o.people, queue: actor.NewMailbox[arrival]()}
	o.journal = &journal{ownership: shared}
	o.retention = &retention{ownership: shared, journal: o.journal}
	o.webhooks = &webhooks{ownership: shared, journal: o.journal}
	o.media = host.Plane.NewRoom(plane.RoomConfig{
		Owner: o, Epoch: o.epoch, Clock: &o.roomClock, Log: o.log, Settings: func() *logpb.Settings { return o.state.Settings() },
	})
	o.audience = &audience{ownership: shared, journal: o.journal, retention: o.retention, people: o.people, sessions: map[*Session]bool{}}
	o.talkers = &talkers{ownership: shared, people: o.people, audience: o.audience}
	o.qualities = &qualities{ownership: shared, people: o.people, audience: o.audience}
	o.summaries = &summaries{ownership: shared, journal: o.journal, people: o.people, senders: map[uint32]*person{}}
	o.meters = &meters{ownership: shared, people: o.people, streaming: o.media.Streaming}
	o.summaries.meters = o.meters
	o.journal.summariesOf = o.summaries.endedBy
	o.guestList = &guestList{ownership: shared, journal: o.journal, audience: o.audience}
	o.meeting = &meeting{ownership: shared, journal: o.journal, webhooks: o.webhooks, refusedUs: assign.RefusedUs, saving: assign.Saving}
	o.meeting.admittedUntil = admittedUntil(assign.GetLog().GetClaim())
	o.waitingRoom = &waitingRoom{ownership: shared, journal: o.journal, meeting: o.meeting, audience: o.audience, list: o.guestList}
	o.demands = &demands{ownership: shared, people: o.people, byTrack: map[uint32]*demand{}}
	o.playable = &playable{ownership: shared, people: o.people, publishers: map[uint32]uint32{}}
	o.views = &views{ownership: shared, journal: o.journal}
	o.transports = &transports{ownership: shared, journal: o.journal, people: o.people, media: o.media, demands: o.demands, playable: o.playable}
	o.attendance = &attendance{ownership: shared, journal: o.journal, people: o.people}
	o.calls = &calls{ownership: shared, journal: o.journal, audience: o.audience}
	o.flushes = &flushes{ownership: shared, people: o.people}
	o.movers = &movers{ownership: shared, journal: o.journal, flushes: o.flushes, meeting: o.meeting, regulars: &o.regulars, asking: map[int64]*move{}}
	o.lossy = &lossy{ownership: shared, audience: o.audience, people: o.people}
	o.requests = &requests{ownership: shared, movers: o.movers, journal: o.journal, budget: &budget{ownership: shared}, meeting: o.meeting}
	o.recorders = &recorders{ownership: shared, journal: o.journal, meeting: o.meeting, people: o.people}
	o.bots = &bots{ownership: shared, journal: o.journal, meeting: o.meeting, people: o.people, offered: map[agents.Key]time.Duration{}}
	o.reception = &reception{
		replacing: map[string]bool{},
		ownership: shared, journal: o.journal, retention: o.retention, people: o.people, audience: o.audience,
		talkers: o.talkers, qualities: o.qualities, waitingRoom: o.waitingRoom, demands: o.demands, playable: o.playable, transports: o.transports, requests: o.requests,
		recorders: o.recorders, bots: o.bots, summaries: o.summaries, movers: o.movers,
	}
	o.incoming, o.outgoing = &incomingDrain{owner: o}, &outgoingDrain{owner: o}
	o.Post(func() {
		if err := o.load(assign, prepared); errors.Is(err, replica.ErrEpochUsed) {
			o.release(clusterpb.Release_REASON_RECLAIM)
		} else if err != nil {
			o.fail(err)
		}
		o.beginStage() // The resumes that came meanwhile are answered in the same turn.
	})
	return o
}

func (o *Owner) tick() {
	now := o.startTick()
	o.logTakeover()
	o.incoming.tick(now)
	o.outgoing.tick(now)
	if o.forwarding() {
		o.audience.catchUp(func(sessions ...*Session) {
			o.talkers.tell(sessions...)
			o.qualities.tell(sessions...)
			o.guestList.tell(sessions...)
		})
		o.reception.tick()
	}
	switch o.phase {
	case Running:
		if o.storeUp() {
			o.retention.tick(now, o.webhooks.waiting())
			o.attendance.check(now)
			o.views.tick(now)
			o.recorders.tick(now)
			o.bots.tick(now)
			o.waitingRoom.tick()
			o.regulars.tick(o.awake)
			o.webhooks.note()
			if reason, over := o.meeting.tick(); over && len(o.audience.farewells) == 0 {
				o.release(reason)
			}
		}
		o.movers.release(func(r clientRequest) {
			defer o.intake.charge(r.asker, o.clock())
			o.requests.request(r)
		})
		o.talkers.settle(now)
		o.qualities.tick(now)
		o.transports.postRoutes()
		o.transports.renewUnresumed()
		o.summaries.tick(now)
		o.demands.lower(now)
		o.playable.review()
	case Releasing:
		o.tickWithin(TickInterval / 4)
		o.resend()
	default:
	}
	o.count(now)
}

// committed takes the store's word that the log has committed through a position.
func (o *Owner) committed(through uint64) { //mutant:apply-committed
	o.journal.commit(through, func(p replica.Proposal) {
		began := o.clock()
		// A publisher begins to send once her track is acknowledged, and must know its codec by then.
		o.playable.add(p.Event.GetPublished())
		o.reception.spareReinstated(p.Event)
		o.audience.deliver(p.Position)
		o.webhooks.add(p.Entry, o.summaries.recount(p))
		logEvent(o.log, o.people, p.Event)
		for _, s := range o.waitingRoom.apply(p.Event) {
			o.reception.park(s)
		}
		o.apply(p.Entry)
		o.views.note(p.Event)
		o.recorders.note(p.Entry)
		o.bots.note(p.Entry)
		o.intake.charge(o.people[p.Event.GetActor()], began)
	})
}

// apply makes a committed entry take effect on people and media.
func (o *Owner) apply(entry *logpb.Entry) {
	event := entry.Event
	switch kind := event.GetKind().(type) {
	case *signalpb.Event_Joined:
		o.addPerson(&logpb.Member{Participant: kind.Joined, Credentials: entry.GetCredentials(), JoinedAt: event.Position})
		o.playable.note(kind.Joined.Id)
	case *signalpb.Event_Left:
		p := o.people[kind.Left.Participant]
		o.audience.dismiss(p, "the participant has left the room", shortCatchUp)
		p.peer.Disconnect()
		delete(o.people, p.id)
		o.meters.end(o.transports.standby, p.id)
		o.regulars.left(leaver{kind.Left.Identity, p.id, o.awake})
		for _, track := range p.tracks {
			o.removeTrack(track)
		}
	case *signalpb.Event_MoveResult:
		// They go now, or each would first be told of the others' departures.
		for _, id := range entry.GetMoving().GetParticipants() {
			o.audience.dismiss(o.people[id], "the participant has been moved", shortCatchUp)
		}
	case *signalpb.Event_Granted:
		if p := o.people[kind.Granted.Participant]; p != nil {
			p.reader.Grant(kind.Granted.Grants, event.Position)
			o.audience.forgetListeners()
			p.peer.Listen(p.grants().Subscribe)
			o.guestList.granted(p)
			o.playable.note(p.id)
		}
	case *signalpb.Event_Published:
		o.addTrack(kind.Published)
	case *signalpb.Event_Unpublished:
		o.people.dropTrack(kind.Unpublished.Track)
		o.removeTrack(kind.Unpublished.Track)
	case *signalpb.Event_Restricted:
		o.media.Restrict(kind.Restricted)
	case *signalpb.Event_Muted:
		o.media.Mute(kind.Muted.Track, kind.Muted.Muted)
	case *signalpb.Event_Subscribed:
		o.demands.raise(kind.Subscribed)
		o.people[event.Actor].peer.Subscribe(kind.Subscribed)
	case *signalpb.Event_SlotsGrown:
		o.transports.grow(o.people[event.Actor], kind.SlotsGrown.GetKinds())
		o.playable.note(event.Actor)
	case *signalpb.Event_Reconnected:
		if p := o.people[event.Actor]; kind.Reconnected.GetExtended() {
			p.peer.Extend(entry.GetTransport())
		} else {
			o.summaries.reconnected(p)
			o.transports.replace(p, entry.GetTransport(), event.Counter)
		}
		o.playable.note(event.Actor)
	case *signalpb.Event_Ended:
		ids := slices.Sorted(maps.Keys(o.people)) // In order, so that a seed replays.
		o.meters.end(o.transports.standby, ids...)
		for _, id := range ids {
			o.audience.dismiss(o.people[id], "the room has ended", min(shortCatchUp, sweepFanOut/len(o.people)))
		}
		o.startServing()
		clear(o.people)
		o.regulars.byIdentity.Clear()
		clear(o.demands.byTrack)
		clear(o.playable.publishers)
		o.media.Close()
		o.tickWithin(0)
	}
}

func (o *Owner) addPerson(member *logpb.Member) *person {
	p := newPerson(member, o.awake)
	p.member, p.unlogged, p.counted = cmp.Or(o.state.Member(p.id), member), &logpb.Tally{Participant: p.id}, o.clock()
	o.people[p.id] = p
	o.regulars.joined(member.Participant.GetIdentity(), p.id)
	o.views.add(member)
	o.transports.connect(p, member)
	p.usage = newUsage(p, member.Tally.GetUsage(), o.clock())
	return p
}

func (o *Owner) addTrack(track *signalpb.Track) {
	p := o.people[track.Participant]
	p.tracks = append(p.tracks, track.Id)
	o.summaries.senders[track.Id] = p
	o.demands.add(track)
	o.media.Publish(track)
}

func (o *Owner) removeTrack(track uint32) {
	delete(o.demands.byTrack, track)
	delete(o.playable.publishers, track)
	o.summaries.trackEnded(track)
	o.media.Unpublish(track)
}

// fromClient takes a message on an attached session, when work has waited for some turns.
func (o *Owner) fromClient(s *Session, m *clusterpb.ToWorker, waited uint64) {
	p := s.person
	if p == nil && o.phase == Running && m.GetRequest().GetChange().GetLeave() != nil {
		o.waitingRoom.leave(s)
	}
	if p == nil || !o.forwarding() {
		return
	}
	defer o.intake.charge(p, o.clock())
	if o.calls.hear(s, m) {
		return
	}
	switch kind := m.Kind.(type) {
	case *clusterpb.ToWorker_Request:
		request := clientRequest{Request: kind.Request, session: s, asker: p, storeHint: m.StoreAvailable, shed: o.intake.sheds(p, waited)}
		request.wantedAt = o.clock() - time.Duration(m.GoodbyeAgeMs)*time.Millisecond
		if o.phase == Running && !o.movers.hold(request) {
			o.requests.request(request)
		}
	case *clusterpb.ToWorker_Lossy:
		if waited > behindTurns {
			lossyOwnerBehind.Inc()
		} else {
			o.lossy.relay(p, kind.Lossy)
		}
	case *clusterpb.ToWorker_Dtls:
		o.transports.fromGateway(p, kind.Dtls)
	case *clusterpb.ToWorker_ReadThrough:
		p.readThrough = kind.ReadThrough
	case *clusterpb.ToWorker_Confirm:
		o.transports.confirmed(p, kind.Confirm)
	case *clusterpb.ToWorker_Report:
		o.transports.noteGap(p, kind.Report)
		o.transports.probe(p, kind.Report)
		o.transports.requestKeyframes(p, kind.Report.KeyframeSsrcs)
		o.flushes.note(p, kind.Report)
		o.bots.hear(p, kind.Report)
		o.qualities.note(p, kind.Report)
		o.summaries.note(s, kind.Report)
	}
}

// snapshot replaces the store's snapshot when that is due, which bounds both
// the log and a successor's replay.
func (o *Owner) snapshot() {
	if o.phase != Running || !o.retention.wantsSnapshot() {
		return
	}
	snapshot := o.retention.takeSnapshot()
	o.journal.after(func() {
		// Bring every feed up to here, so that none needs older records later.
		o.audience.broadcast(delivery(snapshot.Position, nil), TickInterval)
		snapshot.KeepFrom = o.retention.trim(snapshot.Position, o.webhooks.need(o.attendance.need()))
		o.webhooks.giveUpBefore(snapshot.KeepFrom)
		o.toStore(&clusterpb.ToStore{Kind: &clusterpb.ToStore_Snapshot{Snapshot: snapshot}})
	})
}

// backfill takes a page of the records from before the snapshot.
func (o *Owner) backfill(page *clusterpb.History) {
	if !o.forwarding() {
		return
	}
	err := o.retention.takePage(page)
	if err == nil && o.retention.whole() {
		o.audience.backfilled()
	}
	if err == nil && o.retention.whole() && o.phase == Running {
		err = o.webhooks.start(true)
		o.tickWithin(0)
	}
	if err != nil {
		o.fail(err)
	}
}

// resend repeats what a new leader may not have heard.
func (o *Owner) resend() {
	switch o.phase {
	case Running:
		o.journal.rewind() //mutant:resend-appends
	case Releasing:
		release := Release(o.name, o.epoch, o.released)
		if o.released == clusterpb.Release_REASON_ENDED {
			release.GetRelease().Timeline = o.state.Bequest()
		}
		o.toStore(release)
	default:
	}
}

func (o *Owner) fail(err error) {
	o.log.Error("room failed", "error", err)
	roomFailures.Inc()
	o.release(clusterpb.Release_REASON_PANICKED)
}

// revoke takes the news that the room has a newer claim, or none.
func (o *Owner) revoke(m *clusterpb.Revoke) {
	claim, epoch := m.Claim, epochs.Epoch(o.epoch)
	// If the store kept the log, the successor logs the end.
	newEra := max(m.Era, epochs.EraOf(claim)) > epoch.Generation()
	logLost := claim == nil || claim.Cause == logpb.Claim_CAUSE_CREATED
	if newEra && logLost && o.phase < Relaying {
		o.webhooks.announceReset()
	}
	drained := claim.GetCause() == logpb.Claim_CAUSE_DRAINED && epochs.Before(claim) == epoch
	switch {
	case o.phase == Relaying || o.phase == Stopped:
	case o.phase == Replaced && (drained || m.Unwritten): // Nobody else may be running the room.
	case drained && o.phase == Running: //mutant:forward-until-asked
		o.enter(Replaced)
	default:
		if claim != nil {
			o.log.Info("room lost", "to", claim.GetOwner().GetName(), "cause", causeName(claim.Cause))
		}
		o.reception.referTo(claim)
		o.stopFor(claim)
	}
}

// release stops the room and gives its epoch back.
func (o *Owner) release(reason clusterpb.Release_Reason) {
	if o.phase >= Releasing {
		return
	}
	if o.revoked.Load() || o.phase > Running {
		o.stop()
		return
	}
	o.released = reason
	o.enter(Releasing)
	o.resend()
	o.close()
}

func (o *Owner) stop() {
	o.enter(Stopped)
	o.host.Stopped(o)
	o.close()
}

// close lets go of the sessions and the media. Clients are sent nothing that
// would end their transport, as the next owner continues it.
func (o *Owner) close() {
	o.logTakeover()
	o.media.Close()
	o.incoming.close()
	o.outgoing.close()
	if o.released != clusterpb.Release_REASON_ENDED {
		o.webhooks.leaveToSuccessor()
	}
	o.reception.detachAll()
	o.count(o.clock())
}

// Release returns the message that gives an epoch back to the store.
func Release(room string, epoch uint64, reason clusterpb.Release_Reason) *clusterpb.ToStore {
	return &clusterpb.ToStore{Kind: &clusterpb.ToStore_Release{Release: &clusterpb.Release{Room: room, Epoch: epoch, Reason: reason}}}
}
