//go:build !race

package seeded

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// silenceOfBots is a little longer than an owner waits for a sign of life.
const silenceOfBots = 3300 * ms

func dispatchOf(agent string) *clusterpb.Dispatching {
	return &clusterpb.Dispatching{Add: []*adminpb.Dispatch{{Id: "AD_" + agent, Asked: &adminpb.NewDispatch{Agent: agent}}}}
}

func (d *desk) dispatch(wish *clusterpb.Dispatching) signalpb.Error_Code {
	return d.command(&clusterpb.Command{Dispatching: wish}).GetRejected().GetCode()
}

// tellOwner returns nil if the room has no log.
func (d *desk) tellOwner(report *clusterpb.AgentReport) *clusterpb.AgentAnswer {
	s := d.open(false, func(epoch uint64) *clusterpb.ToWorker {
		return &clusterpb.ToWorker{Kind: &clusterpb.ToWorker_Command{Command: &clusterpb.Command{Room: d.room, Epoch: epoch, AgentReport: report}}}
	})
	if s == nil {
		return nil
	}
	return s.jobs
}

func (d *desk) look(agent, jobType string) []*clusterpb.JobOffer {
	offers := d.tellOwner(&clusterpb.AgentReport{Kind: &clusterpb.AgentReport_Look{Look: &clusterpb.AgentKind{Agent: agent, Type: jobType}}}).GetOffers()
	for _, offer := range offers {
		offer.Dispatch.Type = jobType
	}
	return offers
}

// take reports whether the holder has the job afterwards.
func (d *desk) take(offer *clusterpb.JobOffer, holder uint64) bool {
	offer.Job.Holder, offer.Job.Shown.Identity = holder, fmt.Sprint("bot", holder)
	return d.tellOwner(&clusterpb.AgentReport{Kind: &clusterpb.AgentReport_Take{Take: offer}}).GetState() != ""
}

func (d *desk) joinAsBot(holder uint64) *deskSession {
	admission := d.admission(fmt.Sprint("bot", holder))
	admission.Transport.GatewayDtls, admission.Transport.Job = true, holder
	return d.join(admission)
}

// launch has a holder take the one job of the room that is vacant, and join.
func (d *desk) launch(agent string, holder uint64) *deskSession {
	offers := d.look(agent, agents.ForRoom)
	d.w.Require(len(offers) == 1 && d.take(offers[0], holder), "expectation", "holder %d gets none of %d offers", holder, len(offers))
	return d.joinAsBot(holder)
}

func (s *deskSession) vouch(unanswered bool) {
	s.link.Send(&clusterpb.ToWorker{Session: s.id, Kind: &clusterpb.ToWorker_Report{Report: &signalpb.Report{Unanswered: unanswered}}})
}

// live keeps a bot alive for a while.
func (s *deskSession) live(length time.Duration) {
	for range length / time.Second {
		s.vouch(false)
		s.d.w.Run(time.Second)
	}
}

// bots returns the identities of those that are in the room.
func (d *desk) bots() string {
	var identities []string
	for _, m := range d.state().Members() {
		if agents.IsBot(m) {
			identities = append(identities, m.Participant.Identity)
		}
	}
	return fmt.Sprint(identities)
}

func (d *desk) jobStates() string {
	var states []string
	for _, job := range d.state().Agents().Jobs() {
		states = append(states, job.Shown.State)
	}
	return fmt.Sprint(states)
}

func TestAJobHasOneBotAtATime(t *testing.T) {
	atDesk(t, func(d *desk) {
		host := d.host()
		d.dispatch(dispatchOf("notes"))
		stale := d.look("notes", agents.ForRoom)[0]
		expect(t, "offers while another gateway has one", len(d.look("notes", agents.ForRoom)), 0)
		d.w.Run(2 * time.Second)
		first := d.launch("notes", 1)
		expect(t, "a rival takes it", d.take(stale, 2), false)
		first.live(2 * owner.GatewayLossTimeout)
		d.w.Store.Depose(time.Minute)
		d.w.Run(time.Minute + time.Second)
		expect(t, "offers after an outage", len(d.look("notes", agents.ForRoom)), 0)

		d.move((*Worker).Kill) // The bot dies with the owner, and its gateway says so to the next.
		host.resume()
		first.resume().vouch(true)
		d.w.Run(time.Second)
		expect(t, "the bots while none can take over", d.bots(), "[bot1]")
		expect(t, "a take of the first attempt, which comes late", d.take(stale, 2), false)
		d.launch("notes", 3)
		expect(t, "the bots", d.bots(), "[bot3]")
		expect(t, "the first gets in again", d.joinAsBot(1).attached != nil, false)
		expect(t, "a deletion", d.dispatch(&clusterpb.Dispatching{Delete: "AD_notes"}), 0)
		expect(t, "the bots after it", d.bots(), "[]")
		expect(t, "its bot gets in again", d.joinAsBot(3).attached != nil, false)
	})
}

func TestABotOutlastsAFrozenGatewayButNotItsOwnSilence(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.host()
		d.dispatch(dispatchOf("notes"))
		bot := d.launch("notes", 1)
		d.w.Run(owner.GatewayLossTimeout - 2*time.Second)
		expect(t, "offers while its gateway says nothing", len(d.look("notes", agents.ForRoom)), 0)
		bot.live(time.Second)
		bot.vouch(true)
		d.w.Run(silenceOfBots - time.Second)
		d.launch("notes", 2)
		d.w.Run(owner.GatewayLossTimeout + 2*time.Second)
		expect(t, "offers once its gateway has been frozen for long", len(d.look("notes", agents.ForRoom)), 1)
	})
}

// Its gateway has frozen with the room's worker, and so opens no session at the next.
func TestABotOutlastsAGatewayThatFreezesWithItsWorker(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.host()
		d.dispatch(dispatchOf("notes"))
		bot := d.launch("notes", 1)
		d.move((*Worker).Kill)
		d.w.Run(owner.GatewayLossTimeout - 3*time.Second)
		expect(t, "offers while no gateway speaks for it", len(d.look("notes", agents.ForRoom)), 0)
		bot.resume().live(5 * time.Second)
		expect(t, "offers once it has resumed", len(d.look("notes", agents.ForRoom)), 0)
		d.move((*Worker).Kill)
		d.w.Run(owner.GatewayLossTimeout)
		expect(t, "offers if it never does", len(d.look("notes", agents.ForRoom)), 1)
	})
}

func TestOnlyABotThatWasLostIsReplaced(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.host()
		d.dispatch(dispatchOf("notes"))
		d.launch("notes", 1).hangUp()
		d.w.Run(owner.GatewayLossTimeout + 3*time.Second)
		expect(t, "the job once its bot has timed out", d.jobStates(), "[waiting]")
		d.launch("notes", 2).submit(changeOf(`leave {}`))
		d.w.Run(silenceOfBots)
		expect(t, "offers once its bot has left", len(d.look("notes", agents.ForRoom)), 0)
		d.joinAsBot(2)
		expect(t, "the job once that has joined again", d.jobStates(), "[running]")
		d.command(&clusterpb.Command{Identity: "bot2", Change: changeOf(`leave {}`)})
		d.w.Run(silenceOfBots)
		expect(t, "a removed bot gets in with a newer token", d.joinAsBot(2).attached != nil, false)
		expect(t, "the job of a removed bot", d.jobStates(), "[finished]")

		once := dispatchOf("once")
		once.Add[0].Asked.NeverRestart = true
		d.dispatch(once)
		d.take(d.look("once", agents.ForRoom)[0], 3) // Its gateway dies before the assignment.
		d.w.Run(silenceOfBots)
		d.launch("once", 4).hangUp()
		d.w.Run(owner.GatewayLossTimeout + 3*time.Second)
		expect(t, "a job that is never restarted", d.jobStates(), "[finished failed]")
	})
}

func TestAJobWhoseBotsNeverJoinFails(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.host()
		d.dispatch(dispatchOf("notes"))
		for holder := range uint64(5) {
			expect(t, "a take", d.take(d.look("notes", agents.ForRoom)[0], holder+1), true)
			for range 6 {
				d.w.Run(time.Second)
				launch := &clusterpb.AgentReport_Launch{Launch: &clusterpb.JobLaunch{Holder: holder + 1}}
				expect(t, "the job of a slow bot", d.tellOwner(&clusterpb.AgentReport{Kind: launch}).GetState(), agents.Starting)
			}
			d.w.Run(silenceOfBots)
		}
		expect(t, "the job", d.jobStates(), "[failed]")
	})
}

func TestABotTakesNoSeatAndKeepsNoMeetingGoing(t *testing.T) {
	atDesk(t, func(d *desk) {
		ada := d.join(d.admission("ada"))
		d.admin(`policy {locked: true max_participants: 1}`)
		d.dispatch(dispatchOf("notes"))
		bot := d.launch("notes", 1)
		expect(t, "the bot gets into a locked room that is full", bot.attached != nil, true)
		d.admin(`policy {locked: false max_participants: 2}`)
		bob := d.join(d.admission("bob"))
		expect(t, "a second person gets in", bob.attached != nil, true)
		ada.submit(changeOf(`leave {}`))
		bob.submit(changeOf(`leave {}`))
		bot.live(owner.ResumeWindow + 10*time.Second)
		expect(t, "the meeting runs", d.meetingRuns(), false)
		d.joinAsBot(1)
		expect(t, "a late bot starts a meeting", d.meetingRuns(), false)
	})
}

func TestAMeetingTakesItsFirstDispatchesOnce(t *testing.T) {
	atDesk(t, func(d *desk) {
		for _, agent := range []string{"notes", "captions"} {
			d.command(&clusterpb.Command{Create: true, Temporary: true, Dispatching: dispatchOf(agent)})
		}
		expect(t, "the dispatches", len(d.state().Agents().Shown()), 1)
		expect(t, "offers to the agent with no name", len(d.look("", agents.ForRoom)), 0)
		d.admin(`end {}`)
		d.host()
		expect(t, "offers from the last meeting", len(d.look("notes", agents.ForRoom)), 0)
		d.launch("", 1)
		d.newEra(false)
		d.host()
		expect(t, "a bot gets in after a new era", d.launch("", 2).attached != nil, true)
		d.dispatch(&clusterpb.Dispatching{Delete: d.state().Agents().Shown()[0].Id})
		expect(t, "offers once that dispatch is deleted", len(d.look("", agents.ForRoom)), 0)
	})
}

func TestAnAvatarIsNoPerson(t *testing.T) {
	atDesk(t, func(d *desk) {
		joinAsAvatar := func(identity string) *deskSession {
			admission := d.admission(identity)
			admission.Transport.GatewayDtls, admission.Transport.Agent = true, true
			return d.join(admission)
		}
		ada := d.join(d.admission("ada"))
		d.admin(`policy {max_participants: 1}`)
		avatar := joinAsAvatar("avatar")
		expect(t, "it gets into a room that is full", avatar.attached != nil, true)
		expect(t, "the people that webhooks count", d.state().Scene().Participants, 1)
		d.dispatch(dispatchOf("notes"))
		expect(t, "the jobs for each participant", len(d.look("notes", agents.ForParticipant)), 1)
		d.admin(`policy {locked: true}`)
		expect(t, "another's join to a locked room", joinAsAvatar("another").closed.GetCode(), forbidden)
		d.admin(`policy {locked: false}`)
		ada.submit(changeOf(`leave {}`))
		avatar.live(owner.ResumeWindow + 10*time.Second)
		expect(t, "the meeting runs", d.meetingRuns(), false)
	})
}

func TestEachPublisherGetsABot(t *testing.T) {
	atDesk(t, func(d *desk) {
		speak := func(identity string) *deskSession {
			admission := d.admission(identity)
			admission.Transport.OpusPayloadType = 111
			s := d.join(admission)
			s.ask(`publish {source: SOURCE_MICROPHONE codec: CODEC_OPUS mid: "0" layers {}}`)
			return s
		}
		d.host()
		speak("ada")
		d.dispatch(dispatchOf("notes"))
		offers := d.look("notes", agents.ForPublisher)
		expect(t, "the offers", fmt.Sprint(len(offers), offers[0].Subject.Identity, len(offers[0].Tracks)), fmt.Sprint(1, "ada", 1))
		d.take(offers[0], 1)
		bot := d.joinAsBot(1)
		expect(t, "offers of another type", len(d.look("notes", agents.ForRoom)), 0)
		ada := speak("ada")
		expect(t, "offers once she has joined again", len(d.look("notes", agents.ForPublisher)), 0)
		bot.submit(changeOf(`leave {}`))
		d.w.Run(100 * ms)
		d.take(d.look("notes", agents.ForPublisher)[0], 2)
		ada.submit(changeOf(`leave {}`))
		d.w.Run(silenceOfBots)
		expect(t, "the jobs once she has left", d.jobStates(), "[]")
	})
}

// Two gateways race for two jobs, with offers and tokens that may be stale, while bots, owners and leaders fail.
func TestRandomSchedulesOfBots(t *testing.T) {
	for seed := range min(*seeds, 50) {
		d := deskOf(seed)
		random, names := d.w.random, []string{"notes", "captions"}
		d.command(&clusterpb.Command{Create: true, Change: changeOf(`policy {arrival_timeout: 3600}`)})
		for _, name := range names {
			d.dispatch(dispatchOf(name))
		}
		var offers []*clusterpb.JobOffer
		var sessions []*deskSession
		jobOf := map[uint64]string{}
		take := func(offer *clusterpb.JobOffer) {
			holder := uint64(len(jobOf) + 1)
			jobOf[holder] = offer.Job.Dispatch
			if d.take(offer, holder) {
				sessions = append(sessions, d.joinAsBot(holder))
			}
		}
		for range 60 {
			switch draw := random.IntN(12); {
			case draw < 3:
				offers = append(offers, d.look(names[random.IntN(2)], agents.ForRoom)...)
			case draw < 6 && len(offers) > 0:
				take(offers[max(len(offers)-1-random.IntN(3), 0)])
			case draw < 8 && len(jobOf) > 0:
				sessions = append(sessions, d.joinAsBot(1+random.Uint64N(uint64(len(jobOf)))))
			case draw < 10 && len(sessions) > 0:
				sessions[len(sessions)-1-random.IntN(min(len(sessions), 3))].vouch(draw == 9)
			case draw == 10:
				d.move((*Worker).Kill)
			case draw == 11:
				d.w.Store.Depose(time.Duration(random.IntN(2000)) * ms)
			}
			d.w.Run(time.Duration(random.IntN(2000)) * ms)
			var present []string
			for _, m := range d.state().Members() {
				job := jobOf[m.Credentials.Transport.Job]
				d.w.Require(!slices.Contains(present, job), "P1", "seed %d: %s has two bots", seed, job)
				present = append(present, job)
			}
		}
		d.w.Run(2 * owner.GatewayLossTimeout)
		for i, name := range names {
			expect(t, fmt.Sprint("seed ", seed, ": a new bot gets in"), d.launch(name, uint64(1000+i)).attached != nil, true)
		}
		d.w.Verdict(t)
	}
}
