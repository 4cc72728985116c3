package dispatch

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/livekit/access"
	"github.com/lanternwork/lantern/internal/livekit/model"
	"github.com/lanternwork/lantern/internal/names"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/livekitpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

const (
	// reportTimeout covers a takeover of the room, or an election in its shard.
	reportTimeout = 3 * time.Second
	// A bot has launchTimeout to join. Its room is told once in launchGap that it is on its way.
	launchTimeout, launchGap = 30 * time.Second, 500 * time.Millisecond
	// tokenLifetime is for the first join. A client that is in the room is given further tokens.
	tokenLifetime = 10 * time.Minute
	// agentNameKey is the attribute by which LiveKit's clients know a bot's agent.
	agentNameKey = "lk.agent_name"
)

// jobKey names a job among those of all rooms.
type jobKey struct {
	model.Meeting
	agents.Key
}

// report returns nil if the room's owner does not answer.
func (d *Dispatcher) report(room string, report *clusterpb.AgentReport) *clusterpb.AgentAnswer {
	ctx, cancel := context.WithTimeout(d.ctx, reportTimeout)
	defer cancel()
	reply, _ := d.Command(ctx, &clusterpb.Command{Room: room, AgentReport: report}) // A job that is still wanted is mentioned again.
	return reply.GetAgentAnswer()
}

// JobLost reports whether a room's owner says that no job has a holder.
func (d *Dispatcher) JobLost(room string, holder uint64) bool {
	answer := d.report(room, &clusterpb.AgentReport{Kind: &clusterpb.AgentReport_Launch{Launch: &clusterpb.JobLaunch{Holder: holder}}})
	return answer != nil && answer.GetState() == ""
}

// look follows a room's mention of a vacancy.
func (d *Dispatcher) look(vacancy *clusterpb.AgentVacancy) {
	name, wanted := vacancy.GetRoom(), vacancy.GetKind()
	answer := d.report(name, &clusterpb.AgentReport{Kind: &clusterpb.AgentReport_Look{Look: wanted}})
	for _, offer := range answer.GetOffers() {
		offer.Dispatch.Type = wanted.GetType()
		key := jobKey{model.Meeting{Name: name, MeetingID: answer.GetScene().GetRoster().GetLife()}, agents.KeyOf(offer.GetJob())}
		go d.place(key, offer, answer.GetScene())
	}
}

// place offers a job to one server after another, the least loaded first, and has the first that accepts it start its bot.
func (d *Dispatcher) place(key jobKey, offer *clusterpb.JobOffer, scene *logpb.Scene) {
	if !d.setOffering(key, true) {
		return
	}
	defer d.setOffering(key, false)
	asked := offer.GetDispatch().GetAsked()
	wanted := kind{asked.GetAgent(), asked.GetDeployment(), offer.GetDispatch().GetType()}
	for s := d.choose(key, wanted); s != nil; s = d.choose(key, wanted) {
		l := d.newLaunch(s, key.Name, describe(key.Meeting, offer, scene))
		answer := s.offer(l.job, l.news)
		if answer.GetAvailable() || answer.GetTerminate() {
			go l.run(offer, answer)
			return
		}
		l.done()
		s.decline(key)
	}
}

// setOffering reports whether that is a change.
func (d *Dispatcher) setOffering(key jobKey, offering bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed := d.offering[key] != offering
	d.offering[key] = true
	if !offering {
		delete(d.offering, key)
	}
	return changed
}

// choose returns nil if no server is left to ask.
func (d *Dispatcher) choose(key jobKey, wanted kind) (chosen *server) {
	var least float32
	for _, s := range d.free() {
		if load, willing := s.bid(key); s.serves(key.Name, wanted) && willing && (chosen == nil || load < least) {
			chosen, least = s, load
		}
	}
	return chosen
}

func describe(m model.Meeting, offer *clusterpb.JobOffer, scene *logpb.Scene) *livekitpb.Job {
	job := m.Job(offer.GetDispatch(), &adminpb.Job{Attempt: offer.GetJob().GetShown().GetAttempt(), Started: timestamppb.Now()})
	job.Room = m.Scene(scene)
	if offer.GetSubject() != nil {
		job.Participant = m.Participant(offer.GetSubject(), offer.GetTracks())
	}
	return job
}

// launch is one attempt at a job, from its offer to a server until its bot has joined.
type launch struct {
	*Dispatcher
	server *server
	room   string
	job    *livekitpb.Job
	// holder is 0 for a job that is in no log.
	holder uint64
	news   <-chan *livekitpb.FromAgent
	done   func()
}

// newLaunch gives the job an id of its own, since a server may still be running the bot of an earlier attempt.
func (d *Dispatcher) newLaunch(s *server, room string, job *livekitpb.Job) *launch {
	job.Id, job.State.WorkerId = "AJ_"+rand.Text()[:12], s.id
	news, done := s.follow(job.Id)
	return &launch{Dispatcher: d, server: s, room: room, job: job, news: news, done: done}
}

// run takes a job that the server has accepted, and keeps it until the bot has joined.
func (l *launch) run(offer *clusterpb.JobOffer, answer *livekitpb.FromAgent_Availability) {
	defer l.done()
	var random [8]byte
	rand.Read(random[:])
	l.holder = binary.BigEndian.Uint64(random[:]) | 1
	signed, err := l.sign(answer)
	taken := proto.CloneOf(offer.GetJob())
	taken.Holder, taken.Shown.Id, taken.Shown.Server, taken.Shown.Identity = l.holder, l.job.Id, l.server.id, l.job.State.ParticipantIdentity
	take := &clusterpb.JobOffer{Dispatch: &adminpb.Dispatch{Type: offer.GetDispatch().GetType()}, Job: taken}
	switch state := l.report(l.room, &clusterpb.AgentReport{Kind: &clusterpb.AgentReport_Take{Take: take}}).GetState(); {
	case state != agents.Starting:
	case answer.GetTerminate():
		l.end("")
	case err != nil:
		l.end(err.Error())
	default:
		l.assign(signed)
		l.await()
	}
}

func (l *launch) assign(signed string) {
	l.job.State.Status = livekitpb.JobState_JS_RUNNING
	l.server.send(&livekitpb.ToAgent{Kind: &livekitpb.ToAgent_Assignment_{Assignment: &livekitpb.ToAgent_Assignment{Job: l.job, Token: signed}}})
	assignedJobs.Inc()
}

// await vouches for a bot until it has joined, and for as long as its server answers.
func (l *launch) await() {
	for began := time.Now(); l.server.ctx.Err() == nil; {
		select {
		case m := <-l.news:
			switch update := m.GetJobUpdate(); update.GetStatus() {
			case livekitpb.JobState_JS_SUCCESS:
				l.end("")
				return
			case livekitpb.JobState_JS_FAILED:
				l.end("its server says that it has failed: " + update.GetError())
				return
			default:
			}
		case <-time.After(launchGap):
		}
		if overdue := time.Since(began) > launchTimeout; (overdue || l.server.responsive()) && !l.vouch(overdue) {
			return
		}
	}
}

// vouch reports whether the bot is still awaited. If its job is gone, the server is told to stop it.
func (l *launch) vouch(overdue bool) bool {
	var answer *clusterpb.AgentAnswer
	if overdue {
		answer = l.end(fmt.Sprintf("the bot did not join within %v", launchTimeout))
	} else {
		answer = l.tell(&clusterpb.JobLaunch{Holder: l.holder})
	}
	if answer != nil && answer.GetState() == "" {
		l.server.send(&livekitpb.ToAgent{Kind: &livekitpb.ToAgent_Termination_{Termination: &livekitpb.ToAgent_Termination{JobId: l.job.Id}}})
	}
	return !overdue && (answer == nil || answer.GetState() == agents.Starting)
}

// end changes nothing once the bot has joined.
func (l *launch) end(problem string) *clusterpb.AgentAnswer {
	const longest = 500
	return l.tell(&clusterpb.JobLaunch{Holder: l.holder, Ended: true, Problem: strings.ToValidUTF8(problem[:min(len(problem), longest)], "")})
}

func (l *launch) tell(m *clusterpb.JobLaunch) *clusterpb.AgentAnswer {
	return l.report(l.room, &clusterpb.AgentReport{Kind: &clusterpb.AgentReport_Launch{Launch: m}})
}

// sign returns the token of the bot that a server has described, and notes its identity.
func (l *launch) sign(bot *livekitpb.FromAgent_Availability) (string, error) {
	identity, now := cmp.Or(bot.GetIdentity(), "agent-"+l.job.Id), time.Now()
	attributes := map[string]string{}
	maps.Copy(attributes, bot.GetAttributes())
	attributes[agentNameKey] = l.server.kind.agent
	stored, err := model.Attributes(bot.GetName(), bot.GetMetadata(), attributes)
	if len(identity) > room.MaxIdentity || model.IsMachinery(identity) {
		err = errors.New("its identity is too long, or is reserved")
	}
	if err = cmp.Or(err, names.CheckIdentity(identity), room.CheckAttributes(stored)); err != nil {
		return "", fmt.Errorf("the bot cannot join as its server has described it: %w", err)
	}
	l.job.State.ParticipantIdentity = identity
	return access.Sign(l.server.key, access.Claims{
		RegisteredClaims: jwt.RegisteredClaims{Subject: identity, IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(tokenLifetime))},
		Name:             bot.GetName(), Kind: "agent", Metadata: bot.GetMetadata(), Attributes: attributes,
		Video: access.Joining(l.room, l.server.permission), Job: l.holder,
	})
}

// simulate gives a server the job that it has asked for, as a developer does to try a bot. That job is in no log, so its bot is a plain participant.
func (d *Dispatcher) simulate(s *server, wish *livekitpb.FromAgent_Simulate) {
	name := wish.GetRoom().GetName()
	if !s.free() || !s.serves(name, s.kind) || name == "" {
		slog.Warn("simulated job refused", "server", s.id, "room", name)
		return
	}
	job := &livekitpb.Job{Room: wish.GetRoom(), Participant: wish.GetParticipant(), AgentName: s.kind.agent, State: new(livekitpb.JobState)}
	if job.Participant != nil {
		job.Type = livekitpb.Job_JT_PUBLISHER
	}
	l := d.newLaunch(s, name, job)
	go func() {
		defer l.done()
		answer := s.offer(job, l.news)
		if signed, err := l.sign(answer); answer.GetAvailable() && err == nil {
			l.assign(signed)
		}
	}()
}
