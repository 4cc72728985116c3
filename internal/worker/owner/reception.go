package owner

import (
	"slices"

	"github.com/lanternwork/lantern/internal/actor"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// SessionsPerStep usually take under a millisecond to serve. Commits and a drain's relay get their turn in between.
	SessionsPerStep = 256
	// maxQueuedSessions is some times the connections that a full room may have.
	maxQueuedSessions = 1 << 16
	// The log takes the refusals of unverifiedRate repeats a second that have no good token, after unverifiedBurst.
	// Anybody can send those, and many more would move the horizon past honest repeats.
	unverifiedRate, unverifiedBurst = 1, 256
)

// reception answers the message that opens a session: a join, a resume or an admin command.
type reception struct {
	*ownership
	journal     *journal
	retention   *retention
	people      people
	audience    *audience
	talkers     *talkers
	summaries   *summaries
	qualities   *qualities
	waitingRoom *waitingRoom
	demands     *demands
	playable    *playable
	transports  *transports
	requests    *requests
	recorders   *recorders
	bots        *bots
	movers      *movers

	// queue holds the sessions that wait for their turn, and parked those that wait for older records, a link or the store, or for the next tick.
	queue, parked []*Session
	// unverified counts the refusals that were logged for joins without a good token.
	unverified meter
	// replacing has the identities of which a join has put out another connection, and is yet to commit.
	replacing map[string]bool
	// seamless says that the room began with a handoff state, and next is the claim that it was handed over to.
	seamless bool
	next     *logpb.Claim
}

// accept takes new sessions, which are served once the room is running.
func (r *reception) accept(sessions []*Session) {
	if len(r.queue)+len(r.parked) >= maxQueuedSessions {
		intakeOverflows.Inc()
		detach(sessions, nil) // Their gateways ask again later.
		return
	}
	for _, s := range sessions {
		r.audience.open(s)
	}
	r.queue = append(r.queue, sessions...)
}

// retry gives a session that had to wait another turn.
func (r *reception) retry(s *Session) { r.queue = append(r.queue, s) }

func (r *reception) park(s *Session) {
	r.parked = append(r.parked, s)
	r.tickWithin(busyTickInterval)
}

func (r *reception) tick() {
	if len(r.parked) > 0 {
		r.queue, r.parked = append(r.queue, r.parked...), nil
		actor.Signal(r.inbox.Filled)
	}
}

// serve answers some of the sessions that wait, and leaves the rest for the next step.
func (r *reception) serve() {
	if r.phase == Starting || len(r.queue) == 0 {
		return
	}
	var resumed []*Session
	for served := 0; len(r.queue) > 0; served++ {
		if served == SessionsPerStep || served > 0 && r.stageOver() {
			actor.Signal(r.inbox.Filled)
			break
		}
		s := r.queue[0]
		r.queue[0], r.queue = nil, r.queue[1:]
		// An outage or a partition may have kept a drain's successor from hearing of its claim. Slots
		// must then go on changing SSRCs here, which takes a way to the clients.
		successorInDoubt := r.phase == Replaced && (s.resume.GetFallback() || !r.storeUp())
		fallback := s.resume != nil && successorInDoubt //mutant:fallback-resume
		if r.phase == Running && !s.command.GetInspect() && !r.serving {
			r.startServing()
			r.proveRunning()
		}
		switch {
		case s.ended.Load():
			r.audience.close(s)
		case r.phase != Running && !fallback:
			r.detach(s)
		case s.command.GetInspect():
			r.audience.close(s)
			s.finish(r.qualities.inspect(s.command.Identity, r.summaries.of))
		// The epoch is given back once all has committed, which a stream of refusals would put off.
		case s.resume == nil && r.requests.meeting.wanted != 0:
			r.detach(s)
		// A repeat cannot be refused for the backlog, since an earlier copy may yet take effect.
		case (s.command.GetRetry() || s.join.GetAdmission().GetRetry()) && r.journal.backlogged(), s.command != nil && !r.state.TakesCommands(r.clock()):
			r.park(s)
		case s.command.GetRecorderReport() != nil:
			r.recorders.report(s.command.RecorderReport, r.answerTo(s))
		case s.command.GetAgentReport() != nil:
			r.bots.report(s.command.AgentReport, r.answerTo(s))
		case s.command.GetInvite() != nil, s.command.GetInvited() != nil:
			r.movers.hear(s.command, r.answerTo(s))
		case r.movers.commandWaits(s):
			r.park(s)
		case s.command != nil:
			r.command(s)
		case s.join != nil:
			r.join(s)
		case r.resume(s):
			resumed = append(resumed, s)
		}
	}
	for _, sessions := range byGateway(resumed) {
		r.welcomeBack(sessions)
	}
}

// answerTo returns the function that ends a command's session with its answer.
func (r *reception) answerTo(s *Session) func(*clusterpb.FromWorker) {
	return func(answer *clusterpb.FromWorker) {
		r.audience.close(s)
		s.finish(answer)
	}
}

func (r *reception) command(s *Session) {
	answer := func(outcome *signalpb.Event, meetingID epochs.MeetingID) {
		r.answerTo(s)(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Outcome{Outcome: outcome}, MeetingId: uint64(meetingID)})
	}
	if !r.requests.command(s, answer) {
		r.detach(s)
	}
}

func (r *reception) join(s *Session) {
	if r.state.TransferTokenLapsed(s.join.Admission, r.clock()) { //mutant:pass-lapses
		s.join.Expired = s.join.Admission
	}
	if s.join.Withdrawn {
		if entry := r.state.Withdraw(s.join.Secret); entry != nil {
			r.journal.propose(entry)
		}
	}
	isNew := r.state.Holder(s.join.Secret) == 0
	if isNew && r.turnAwayUnwanted(s) {
		return
	}
	// What is logged at the start of an outage commits at its end, when its client may long have given up.
	// That must not cost her the call that she has, so the store first has to show that it commits.
	// A withdrawal brings back only the session that its own join put out, so such joins of one identity also take turns.
	identity, replaces := identityOf(s), r.requests.mayReplace(s)
	mayBeLogged := isNew && s.join.Expired == nil && (s.IsRetry() || r.requests.commitsSoon(s.storeHint))
	awaitsTurn := mayBeLogged && r.replacing[identity]
	if awaitsTurn || replaces && !s.storeConfirmed {
		s.storeConfirmed = true
		r.journal.confirm(func() { r.retry(s) })
		return
	}
	join := s.join
	if logged, refusal := r.requests.join(s); refusal != nil {
		// She may have been moved before she heard that she was in, or without hearing of it.
		s.transferToken = r.state.TransferTokenFor(joining.HashSecret(join.Secret))
		goodToken := join.Expired == nil && !r.state.Barred(identity, join.Admission.IssuedUs, r.clock())
		if s.transferToken == nil && goodToken && refusal.Code == signalpb.Error_CODE_GONE {
			s.transferToken = r.state.TransferTokenOfSession(join.Admission)
		}
		r.refuse(s, refusal)
		return
	} else if !logged {
		r.detach(s)
		return
	}
	id := r.state.Holder(join.Secret)
	if id == 0 {
		r.waitingRoom.hold(s, r.park)
		return
	}
	if replaces || isNew && r.state.Member(id).Credentials.GetReplaced() != nil {
		r.replacing[identity] = true
		r.journal.after(func() { delete(r.replacing, identity) })
	}
	// A join that was repeated gets the roster of now, which has no messages.
	reader := room.ReaderOf(r.state.Member(id))
	if r.retention.awaits(reader.JoinedAt) {
		r.park(s)
		return
	}
	missed, whole := r.audience.messagesSinceJoin(&reader)
	if !whole || len(missed) > 0 && !join.Admission.TakesMissed {
		// A client that is still waiting then joins anew, so that their senders can tell too.
		r.refuse(s, rejoin("the messages since the join cannot be sent"))
		return
	}
	roster, update := r.audience.rosterFor(s.gateway, join.Subscription)
	self := r.state.Member(id).Participant
	encryption := r.state.Member(id).GetCredentials().GetTransport().GetEncryption()
	copied := r.people[id] != nil // Another copy of the join has committed.
	r.journal.after(func() {
		if update != nil {
			s.gateway.conn.SendFor(r.name, update, 0)
		}
		if s.ended.Load() {
			return
		}
		p := r.people[id]
		// The copy may be a late one, whose client is away and has read nothing since it joined.
		if copied { //mutant:history-since-join
			p.resumedFrom, p.resumedAt = reader.JoinedAt, r.clock()
		}
		s.join, s.position = nil, roster.Position
		r.audience.bind(s, p)
		attached := r.attached(p)
		attached.Roster, attached.Grants, attached.Missed = roster, room.Explicit(p.grants()), missed
		attached.Encryption = encryption
		if room.Hidden(self) {
			attached.HiddenSelf = self
		}
		m := r.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{Attached: attached}})
		m.Subscription = update.GetRoster().GetSubscription()
		s.send(m)
		r.greet([]*Session{s}, r.talkers.anybody())
	})
}

// spareReinstated takes each event before it goes out in the feeds. Somebody whose replacement has been
// withdrawn must not hear of her departure, which would end her client. She resumes, and is told to join again.
func (r *reception) spareReinstated(event *signalpb.Event) {
	if event.GetLeft().GetReason() != signalpb.Leave_REASON_REPLACED {
		return
	}
	if p := r.people[event.GetLeft().Participant]; r.state.Suspended(p.secretHash) != nil {
		for _, s := range slices.Clone(p.sessions) {
			r.detach(s)
		}
	}
}

// turnAwayUnwanted ends a join that has no session, and whose client has given it up or been told to. It reports whether this is one.
func (r *reception) turnAwayUnwanted(s *Session) bool {
	switch {
	case s.join.Unverified:
		r.refuseUnverified(s)
	case s.join.Withdrawn: //mutant:withdrawal
		r.waitingRoom.withdraw(s)
		r.refuse(s, gone("the join was withdrawn"))
	default:
		return false
	}
	return true
}

// refuseUnverified ends a repeat whose token is no good, though an earlier copy may have passed a gateway that still had its key.
func (r *reception) refuseUnverified(s *Session) {
	entry := r.state.Refuse(s.join.Secret)
	next, over := r.unverified.with(1, unverifiedRate, unverifiedBurst, r.clock())
	if entry != nil && over <= 0 { //mutant:log-unverified
		r.unverified = next
		r.journal.propose(entry)
	}
	r.journal.after(func() { r.audience.hangUp(s, joining.TokenExpired()) })
}

// refuse turns a join away. Unless the reason will pass and there is no other copy, it waits until the refusal is certain.
func (r *reception) refuse(s *Session, why *signalpb.Error) {
	repeated := s.join.Admission.Retry
	if why.RetryAfterMs != 0 && !repeated { //mutant:repeated-refusal
		r.audience.hangUp(s, why)
		return
	}
	// An earlier copy may still be on its way, and come when the reason no longer holds.
	entry := r.state.Refuse(s.join.Secret)
	if s.join.Expired != nil {
		entry = r.state.RefuseExpired(s.join.Secret, s.join.Admission)
	}
	if entry != nil && repeated { //mutant:log-refusal
		r.journal.propose(entry)
	}
	r.journal.confirm(func() { r.audience.hangUp(s, why) })
}

// resume binds a session to its participant, or else reports false and has dealt with it.
func (r *reception) resume(s *Session) bool {
	resume := s.resume
	p := r.people[resume.Participant]
	// Nobody has followed the feed of an unsignalled client, so it may go on from now.
	if p != nil && resume.Position == 0 && room.Unsignalled(r.state.Member(p.id)) {
		resume.Position = r.journal.Committed()
	}
	earlierMeeting := resume.MeetingId != 0 && r.state.MeetingID().Follows(epochs.Epoch(resume.MeetingId)) //mutant:resume-meeting
	isMember := p != nil && p.holds(resume.Secret)
	if isMember {
		p.sighted = true
	}
	switch {
	case r.state.Forked(resume):
		r.inviteBack(s, "the store has lost changes that this client may have seen")
	case !isMember || earlierMeeting:
		r.turnAway(s)
	case r.state.Member(p.id) == nil && r.state.TimedOut(resume.Secret):
		r.park(s) // Its own departure in the feed would end the client, which is to join again.
	case r.state.Member(p.id) == nil && resume.Position == 0:
		r.park(s) // An unsignalled client is turned away once its departure has committed.
	case resume.Position < p.reader.JoinedAt: //mutant:resume-before-join
		r.audience.hangUp(s, invalid("the position is from before the join"))
	case resume.Position > r.journal.Committed():
		r.audience.hangUp(s, invalid("the position is past the end of the log"))
	case !r.retention.holds(resume.Position) && !r.retention.awaits(resume.Position): //mutant:await-history
		r.audience.loseFeed(s, p.id, closed(r.epoch, recordsGone()))
	case p.lacksSSRC(resume.Ssrcs): //mutant:rotate-past
		// The Route must not take the client back, so the transport changes SSRC first.
		p.peer.ChangeSSRCsPast(resume.Ssrcs, s)
		resume.Ssrcs = nil
	default:
		p.peer.ResumeSequence(resume.TransportSequence)
		p.resumedFrom, p.resumedAt, p.readThrough = resume.Position, r.clock(), 0
		s.resume, s.position = nil, resume.Position
		r.audience.bind(s, p)
		return true
	}
	return false
}

// mayBeReinstated reports that the join which has put a secret's session out is yet to commit, and so may be withdrawn.
func (r *reception) mayBeReinstated(secret []byte) bool {
	for identity := range r.replacing {
		if r.state.HasReplaced(identity, secret) {
			return true
		}
	}
	return false
}

// turnAway ends the resume of somebody who is not in the room.
func (r *reception) turnAway(s *Session) {
	resume := s.resume
	over := r.state.Over(epochs.Epoch(resume.MeetingId))
	timedOut := !over && r.state.TimedOut(resume.Secret)
	s.transferToken = r.state.TransferTokenFor(joining.HashSecret(resume.Secret)) //mutant:pass-at-resume
	wasIn := s.transferToken != nil || timedOut || r.state.Spent(resume.Secret) || r.state.Outlived(resume.Secret)
	switch {
	case r.mayBeReinstated(resume.Secret), wasIn && (r.retention.awaits(resume.Position) || s.gateway.conn.Full(r.name)):
		r.park(s)
	case timedOut:
		r.audience.sendAway(s, rejoin("the participant was away for too long"), atOnce, func() {
			r.audience.finishFeed(s, resume, func(*signalpb.Event) *signalpb.Event { return nil })
		})
	case wasIn:
		removed := r.state.RemovedWhileAway(resume.Secret)
		// Her removal, or the meeting's end, may be yet to commit.
		r.audience.sendAway(s, gone("the participant is not in the room"), r.journal.after, func() {
			r.audience.finishFeed(s, resume, func(last *signalpb.Event) *signalpb.Event {
				// An app may join again after a time-out or a move that led nowhere, so it is told the reason that holds now.
				if left := last.GetLeft(); left != nil && (removed || r.state.RemovedSinceMove(left)) {
					left.Reason, left.To = signalpb.Leave_REASON_REMOVED, ""
				}
				return last
			})
		})
	case !r.state.Continues(), resume.MeetingId != 0 && !over:
		r.audience.hangUp(s, r.state.WhyGone(resume))
	default:
		r.inviteBack(s, "the store began a new era")
	}
}

// inviteBack ends a resume whose feed cannot go on in this log.
func (r *reception) inviteBack(s *Session, why string) {
	if entry := r.state.Recover(s.resume); entry != nil {
		if r.phase != Running || !r.requests.meeting.ensure() {
			r.detach(s)
			return
		}
		r.journal.propose(entry)
	}
	// Without an epoch, this tells the client that the store may have forgotten a removal.
	last := closed(0, rejoin(why))
	if !r.state.Invites(s.resume) {
		last = closed(r.epoch, r.state.WhyGone(s.resume))
	}
	r.audience.loseFeed(s, r.state.Holder(s.resume.Secret), last)
}

func (r *reception) attached(p *person) *signalpb.Attached {
	attached := r.attachedWith(r.transports.route(p))
	attached.Participant, attached.Checks, attached.ConfirmedStandby = p.id, p.connection.checks, p.knownStandby
	return attached
}

func (r *reception) attachedWith(route *signalpb.Route) *signalpb.Attached {
	return &signalpb.Attached{Room: r.name, Life: uint64(r.state.MeetingID()), Worker: r.host.Name, Seamless: r.seamless, Route: route}
}

// welcomeBack answers the resumes that came through one gateway.
func (r *reception) welcomeBack(sessions []*Session) {
	// A participant's later sessions may have pushed an earlier one out.
	sessions = slices.DeleteFunc(sessions, (*Session).unbound)
	welcomes := &clusterpb.Welcomes{Epoch: r.epoch}
	for _, s := range sessions {
		// The common fingerprint would replace an unsignalled client's.
		if p := s.person; s.batched && !p.peer.Transport.Unsignalled {
			welcomes.Items = append(welcomes.Items, &clusterpb.Welcome{Session: s.id, Participant: p.id, Route: r.transports.ownRoute(p)})
		} else {
			s.send(r.forClient(&signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Attached{Attached: r.attached(p)}}))
		}
	}
	if len(welcomes.Items) > 0 {
		welcomes.Common = r.attachedWith(r.transports.sharedRoute())
		sessions[0].gateway.conn.SendFor(r.name, &clusterpb.FromWorker{Kind: &clusterpb.FromWorker_Welcomes{Welcomes: welcomes}}, 0)
	}
	r.greet(sessions, true)
}

// greet starts the feeds of one gateway's sessions that have just been attached, and tells them what no feed holds.
func (r *reception) greet(sessions []*Session, tellTalkers bool) {
	r.audience.startFeeds(sessions)
	sessions = slices.DeleteFunc(sessions, (*Session).unbound)
	if tellTalkers {
		r.talkers.tell(sessions...)
	}
	r.qualities.tell(sessions...)
	r.waitingRoom.list.tell(sessions...)
	for _, s := range sessions {
		if len(s.person.paused) > 0 {
			s.send(r.transports.pausedMessage(s.person))
		}
		r.demands.tell(s)
		r.playable.tell(s)
	}
}

// referTo notes a later claim for the gateways, which may be cut off from the store.
func (r *reception) referTo(claim *logpb.Claim) {
	if claim.GetEpoch() > r.next.GetEpoch() {
		r.next = claim
	}
}

// detach has a session's gateway look for the room's owner again.
func (r *reception) detach(s *Session) {
	r.audience.close(s)
	detach([]*Session{s}, r.next)
}

// sendOn has gateways try the next owner. One that cannot reach it comes back.
func (r *reception) sendOn() {
	all := r.audience.all()
	for _, s := range all {
		r.audience.close(s)
	}
	detach(all, r.next)
}

func (r *reception) detachAll() {
	all := r.audience.all()
	r.queue, r.parked = nil, nil
	r.audience.closeAll()
	detach(all, r.next)
}
