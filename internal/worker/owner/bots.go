package owner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternwork/lantern/internal/room/agents"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const (
	// A job that has been offered to one gateway is kept from the others for offerLasts, while that asks its servers.
	offerLasts   = 2 * time.Second
	offersAtOnce = 16
	// eagerFor is how long after a change a room repeats its vacancies at each holderTick, and not only at its usual ticks.
	eagerFor = 5 * time.Second
)

// bots keeps each of the meeting's jobs with a bot that is alive.
type bots struct {
	*ownership
	journal *journal
	meeting *meeting
	people  people
	// signs are by holder.
	signs map[uint64]*botSigns
	// offered has when each job was last offered. That and eagerUntil are on the room's clock.
	offered    map[agents.Key]time.Duration
	eagerUntil time.Duration
	// mentioned is how many kinds of agent the last tick has asked for.
	mentioned int
}

type botSigns struct {
	signsOfLife
	// unanswered is its gateway's last word.
	unanswered bool
}

// report takes a gateway's report, and answers once the log bears the answer out.
func (b *bots) report(report *clusterpb.AgentReport, answer func(*clusterpb.FromWorker)) {
	reply, holder := new(clusterpb.AgentAnswer), cmp.Or(report.GetTake().GetJob().GetHolder(), report.GetLaunch().GetHolder())
	switch held := b.state.Agents().HeldBy(holder); {
	case report.GetLook() != nil:
		reply.Offers, reply.Scene = b.offer(report.GetLook()), b.state.Scene()
	case report.GetTake() != nil && held == nil:
		b.take(report.GetTake())
	case held.GetShown().GetState() != agents.Starting: // From its join on, only the bot itself counts.
	case report.GetLaunch().GetEnded():
		b.meeting.propose(b.state.Agents().End(held, report.GetLaunch().Problem))
	default:
		b.hearHolder(holder)
	}
	reply.State = b.state.Agents().HeldBy(holder).GetShown().GetState()
	b.journal.after(func() { answer(&clusterpb.FromWorker{Kind: &clusterpb.FromWorker_AgentAnswer{AgentAnswer: reply}}) })
}

// offer begins with the jobs that have waited longest since their last offer. The owner hears of no refusal, and a server may refuse some for ever.
func (b *bots) offer(kind *clusterpb.AgentKind) (offers []*clusterpb.JobOffer) {
	vacancies := b.vacancies(true)
	slices.SortStableFunc(vacancies, func(v, w agents.Vacancy) int { return cmp.Compare(b.offered[v.Key()], b.offered[w.Key()]) })
	for _, v := range vacancies {
		if len(offers) < offersAtOnce && kindOf(v) == (agentKind{kind.Agent, kind.Deployment, kind.Type}) && !b.onOffer(v) {
			b.offered[v.Key()] = b.clock()
			offers = append(offers, &clusterpb.JobOffer{Dispatch: v.Dispatch, Job: v.Next(), Subject: v.Subject, Tracks: b.state.TracksOf(v.Subject.GetId())})
		}
	}
	return offers
}

func (b *bots) onOffer(v agents.Vacancy) bool {
	at, offered := b.offered[v.Key()]
	return offered && b.clock()-at < offerLasts
}

func (b *bots) take(offer *clusterpb.JobOffer) {
	for _, v := range b.vacancies(true) {
		if v.Key() == agents.KeyOf(offer.Job) && v.Type == offer.Dispatch.GetType() {
			delete(b.offered, v.Key())
			entries := b.state.Agents().Take(v, offer.Job)
			if len(entries) > 0 && v.Last != nil && agents.Held(v.Last) {
				botsLost.Inc()
			}
			b.journal.Together(func() {
				for _, entry := range entries {
					b.meeting.propose(entry)
				}
			})
		}
	}
}

func (b *bots) vacancies(automatic bool) []agents.Vacancy {
	return b.state.Agents().Vacancies(automatic, b.silent)
}

// silent gives a bot longer if it may be its gateway that has frozen, since the bot takes some seconds to notice that.
func (b *bots) silent(job *logpb.Job) bool {
	signs := b.signs[job.Holder]
	if signs == nil || !signs.silent(b.awake) {
		return false
	}
	p := b.people[b.state.Agents().Bot(job).GetParticipant().GetId()]
	// A gateway that had frozen before the room came here has opened no session.
	hasNotHungUp := p != nil && (len(p.sessions) > 0 || p.detachedAt == 0)
	gatewayInDoubt := hasNotHungUp && !signs.unanswered //mutant:frozen-gateway
	return !gatewayInDoubt || b.awake-signs.heard > GatewayLossTimeout
}

// hear takes each participant's reports. A bot's gateway sends one whenever the bot has answered it, and when that has stopped.
func (b *bots) hear(p *person, report *signalpb.Report) {
	holder := b.state.Member(p.id).GetCredentials().GetTransport().GetJob()
	if signs := b.signs[holder]; signs != nil {
		signs.unanswered = report.Unanswered
	}
	if !report.Unanswered { //mutant:bot-reports
		b.hearHolder(holder)
	}
}

func (b *bots) hearHolder(holder uint64) {
	if signs := b.signs[holder]; signs != nil {
		signs.heard = b.awake + min(b.clock()-b.ticked, TickInterval) // The awake clock moves only at ticks.
	}
}

func (b *bots) hasAutomaticAgent() bool { return b.host.Shards.hasAutomaticAgent(b.shard, b.name) }

// note takes an entry that has committed, and has the room soon look for the jobs that it may have made.
func (b *bots) note(entry *logpb.Entry) {
	for _, job := range entry.GetAgents().GetJobs() {
		b.log.Info("job changed", "dispatch", job.Dispatch, "job", job.Shown.Id, "state", job.Shown.State, "server", job.Shown.Server, "problem", job.Shown.Problem)
	}
	list, event := b.state.Agents(), entry.Event
	arrival := event.GetJoined() != nil || event.GetPublished() != nil || entry.GetCreated()
	switch untouched := b.mentioned == 0 && !list.Begun(); {
	case entry.GetAgents() != nil, arrival && untouched && b.hasAutomaticAgent():
		b.eagerUntil = b.clock() + eagerFor
		b.tickWithin(0)
	case arrival && list.Snapshot() != nil:
		b.tickWithin(busyTickInterval)
	}
}

// tick must be called only while the store is up.
func (b *bots) tick(now time.Duration) {
	b.judge(now)
	vacancies := b.vacancies(b.hasAutomaticAgent())
	b.forgetOffers(vacancies)
	var kinds []agentKind
	for _, v := range vacancies {
		if kind := kindOf(v); !slices.Contains(kinds, kind) && !b.onOffer(v) {
			kinds = append(kinds, kind)
			vacancy := &clusterpb.AgentVacancy{Room: b.name, Kind: &clusterpb.AgentKind{Agent: kind.agent, Deployment: kind.deployment, Type: kind.jobType}}
			b.toStore(&clusterpb.ToStore{Kind: &clusterpb.ToStore_AgentVacancy{AgentVacancy: vacancy}})
		}
	}
	if len(kinds) > b.mentioned {
		b.eagerUntil = now + eagerFor
	}
	b.mentioned = len(kinds)
	if b.mentioned > 0 && now < b.eagerUntil {
		b.tickWithin(holderTick)
	}
}

// forgetOffers keeps those that are open, and the lapsed ones of some jobs.
func (b *bots) forgetOffers(vacancies []agents.Vacancy) {
	if len(b.offered) == 0 {
		return
	}
	vacant := map[agents.Key]bool{}
	for _, v := range vacancies {
		vacant[v.Key()] = true
	}
	maps.DeleteFunc(b.offered, func(key agents.Key, at time.Duration) bool { return !vacant[key] && b.clock()-at >= offerLasts })
}

// judge follows the holders' signs of life. A silent bot that is in the room keeps its job until another has been found.
func (b *bots) judge(now time.Duration) {
	list, before := b.state.Agents(), b.signs
	b.signs = nil
	for _, job := range slices.Clone(list.Jobs()) {
		if !agents.Held(job) {
			continue
		}
		if b.signs == nil {
			b.signs = map[uint64]*botSigns{}
		}
		signs, bot := cmp.Or(before[job.Holder], &botSigns{signsOfLife: signsOfLife{heard: b.awake}}), list.Bot(job)
		b.signs[job.Holder] = signs
		signs.hearMedia(b.people[bot.GetParticipant().GetId()], b.awake, now)
		switch {
		case !signs.silent(b.awake):
			b.tickWithin(signs.heard + holderSilence - b.awake + busyTickInterval)
		case bot == nil: //mutant:silent-bot
			botsLost.Inc()
			b.meeting.propose(list.End(job, agents.ProblemSilent))
		}
	}
}

type agentKind struct{ agent, deployment, jobType string }

func kindOf(v agents.Vacancy) agentKind {
	return agentKind{v.Dispatch.Asked.GetAgent(), v.Dispatch.Asked.GetDeployment(), v.Type}
}
