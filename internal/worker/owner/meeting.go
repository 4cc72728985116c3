package owner

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// endedTimeout is how long the next meeting waits for the last one's webhooks.
// Any that are left then go out ahead of its own, and a few may be repeated.
const endedTimeout = time.Second

// meeting starts and ends the meetings in a room's log, and decides when the log itself can go.
type meeting struct {
	*ownership
	journal  *journal
	webhooks *webhooks
	// These are from the Assign, to open the log with if it is new.
	refusedUs int64
	saving    *logpb.Saving
	// On the awake clock, held is when somebody last kept the meeting going, and used is when anybody at all was last in it.
	held, used time.Duration
	// dormant says that only its door keeps the meeting from having ended.
	dormant bool
	// lapse passes some deadlines, and has been put off since lapseSince, on the awake clock.
	lapse      *logpb.Entry
	lapseSince time.Duration
	// admittedUntil is when the space lapses that the store found for the log's first meeting, or 0.
	admittedUntil time.Duration
	// wanted is when somebody first asked for the name of a meeting that has ended, or 0.
	wanted time.Duration
}

// open logs what a log that has just been loaded still lacks.
func (m *meeting) open() {
	j := m.journal
	if m.state.Settings() == nil {
		opened := room.Open(m.host.Store.Version(m.shard))
		opened.RefusedUs, opened.Saving = m.refusedUs, m.saving
		j.propose(opened)
	}
	m.raise()
	if m.state.Interrupted() {
		j.propose(room.End(signalpb.End_REASON_STORE_RESET))
		j.propose(m.state.Start(m.host.Name))
	}
	m.enforce(m.state.Owed()) //mutant:enforce-grants
	if m.state.Ended() {
		j.sendAppend(&clusterpb.Append{Position: j.Committed() + 1}) // The first releases did not store that a room has ended.
		m.tickWithin(0)
	}
}

// propose logs a decision, and then what follows from it.
func (m *meeting) propose(entry *logpb.Entry) {
	before, _ := m.state.EmptyTimeout()
	m.journal.propose(entry)
	if after, _ := m.state.EmptyTimeout(); entry.Event.GetPolicy() != nil && before != 0 && after == 0 {
		m.held = m.awake // Whoever opens the doors expects people.
	}
	m.notePresence()
	m.enforce(m.state.OwedAfter(entry.Event))
}

// raise brings the log up to the cluster's version.
func (m *meeting) raise() {
	if raise := m.state.Raise(m.host.Store.Version(m.shard)); raise != nil {
		m.journal.propose(raise)
	}
}

func (m *meeting) enforce(owed []*logpb.Entry) {
	for _, entry := range owed {
		m.journal.propose(entry)
	}
}

func admittedUntil(claim *logpb.Claim) time.Duration {
	if !claim.GetAdmitted() {
		return 0
	}
	return time.Duration(claim.TimeUs)*time.Microsecond + room.AdmissionLasts
}

// crowdedOut returns a refusal if a meeting would have to start, in a cluster that makes no new rooms.
func (m *meeting) crowdedOut() *signalpb.Error {
	switch {
	case !m.state.Ended() || !m.host.Shards.crowded(m.shard):
		return nil
	case m.clock() < m.admittedUntil && m.state.CanStart(): // It may be this meeting that has filled the fleet.
		return nil
	case m.shortage().GetResource() != "":
		refusedStoreSpace.Inc()
		return room.StoreShort(m.shortage().Resource)
	}
	return full()
}

// possible reports whether a meeting is running or can start under this epoch. If not, it asks for the next epoch.
func (m *meeting) possible() bool {
	if !m.state.Ended() || m.state.CanStart() {
		return true
	}
	m.wanted = cmp.Or(m.wanted, m.clock())
	m.tickWithin(0)
	return false
}

// start reports whether a meeting is running, and starts one if that is possible.
func (m *meeting) start() bool {
	if !m.possible() {
		return false
	}
	if m.state.Ended() {
		m.held = m.awake
		m.propose(m.state.Start(m.host.Name))
		m.tickWithin(0)
	}
	return true
}

// ensure is start for a caller who expects people, and so also restarts the wait for them.
func (m *meeting) ensure() bool {
	running := m.start()
	if running {
		m.held = m.awake
	}
	return running
}

func (m *meeting) notePresence() {
	if m.state.HeldOpen() {
		m.held = m.awake
	}
	if m.state.Size() > 0 {
		m.used = m.awake
	}
}

// longSince reports whether people who were there at some time can no longer repeat a join or resume.
func (m *meeting) longSince(awake time.Duration) bool {
	return m.awake-awake > max(ResumeWindow, joining.JoinMemory)+TickInterval
}

// timedOut reports whether the meeting has stood empty for long enough. Time in a store outage counts
// toward a long timeout, but its people then still have ResumeWindow in which the store lets them in.
func (m *meeting) timedOut() bool {
	deserted := m.longSince(m.held)
	timeout, since := m.state.EmptyTimeout()
	if timeout == 0 {
		return deserted
	}
	peopleCouldCome := deserted || m.awake-m.held >= timeout
	return m.clock() >= since+timeout && peopleCouldCome
}

// logWait lets the next owner go on with the wait for people. It leaves that one a step, since somebody may be on her way.
func (m *meeting) logWait() {
	if entry := m.state.NoteEmptyFor(min((m.awake - m.held).Truncate(absenceStep), ResumeWindow-absenceStep)); entry != nil {
		m.journal.propose(entry)
	}
}

func (m *meeting) inheritWait() { m.held -= m.state.EmptyFor() }

// restRecorders stops the recordings of a meeting that has just become dormant. Nobody asked for an hour of an empty room.
func (m *meeting) restRecorders() {
	dormant := m.longSince(m.held) && m.state.WaitsOnlyForItsDoor()
	if dormant && !m.dormant {
		for _, stop := range m.state.StopRecordings() {
			m.propose(stop)
		}
	}
	m.dormant = dormant
}

// transferTokenDeadlines counts the last 30 s before each deadline on the awake clock, so that people can still come after an outage of any length.
// Apps repeat their calls more slowly, so keys also get back all the time that this owner has spent in outages.
func (m *meeting) transferTokenDeadlines() {
	if m.lapse != nil && m.longSince(m.lapseSince) {
		m.journal.propose(m.lapse)
		m.lapse = nil
	}
	if m.lapse == nil {
		then, outages := m.clock()+ResumeWindow, max(m.clock()-m.since-m.awake, 0)
		m.lapse, m.lapseSince = cmp.Or(m.state.TransferTokenDeadlines(then), m.state.DropKeys(then-outages)), m.awake
	}
}

// tick ends a meeting that has been empty for too long, and reports when the epoch should be given back.
func (m *meeting) tick() (_ clusterpb.Release_Reason, release bool) {
	m.notePresence()
	if !m.state.Ended() && m.timedOut() {
		m.propose(room.End(signalpb.End_REASON_EMPTY))
	}
	if lapse := m.state.LapsePlaces(); lapse != nil && m.awake > ResumeWindow+TickInterval {
		m.journal.propose(lapse)
	}
	m.logWait()
	m.restRecorders()
	m.transferTokenDeadlines()
	if m.wanted != 0 {
		m.tickWithin(busyTickInterval)
	}
	if !m.state.Ended() || !m.journal.settled() {
		return 0, false
	}
	// An ended meeting's log is deleted once nothing depends on it. If its name is wanted
	// before that, the log is claimed again and the next meeting goes on in it.
	awaitsMovers := m.state.KeepsInvitations() ||
		m.state.KeepsTransferTokens() //mutant:pass-keeps-log
	needed := awaitsMovers || m.clock() < m.state.NeededUntil() || m.state.DropKeys(m.clock()) != nil
	switch owes := m.webhooks.owes(); {
	case !owes && m.longSince(max(m.held, m.used)) && !needed:
	case m.wanted == 0, owes && m.clock()-m.wanted < endedTimeout:
		return 0, false
	default:
		return clusterpb.Release_REASON_RECLAIM, true
	}
	return clusterpb.Release_REASON_ENDED, true
}
