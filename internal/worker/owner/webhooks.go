package owner

import (
	"context"
	"math"
	"slices"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// webhooks is an owner's share in telling the app. The log is the queue: a successor starts
// again after the last notified entry, so the records from the first one owed must stay in the store.
type webhooks struct {
	*ownership
	journal *journal
	// queue is nil if the worker sends no webhooks, or while the records that it starts from are fetched.
	queue  *webhook.Queue
	cancel context.CancelFunc
	// markedAt is the position at which this owner last changed the log's mark for other rooms' losses.
	markedAt uint64
	// lifting is the epoch of a floor for ids that is yet to commit, or 0. Withheld has the entries that have committed ahead of it.
	// A successor that lacked the floor would give them lower ids, and the app would skip those that it had yet to get.
	lifting  uint64
	withheld []*logpb.Entry
	// recounting has the positions of the entries whose summaries a later one is to replace. Those are withheld for it, with all that follows.
	recounting []uint64
}

// given returns the position through which the queue may know the log.
func (h *webhooks) given() uint64 { return h.journal.Committed() - uint64(len(h.withheld)) }

func (h *webhooks) waiting() bool { return h.host.Webhooks != nil && h.queue == nil }

// start begins the deliveries, unless older records that they may need are yet to come.
func (h *webhooks) start(wholeLog bool) (err error) {
	j := h.journal
	from := webhook.From{
		Shard: h.shard, Notified: h.state.Notified(), Lost: h.state.WebhooksLost(),
		GapIsLoss: !h.state.Legacy(), Ended: h.state.Ended(), KeepsLosses: h.state.KeepsLosses(), IDFloors: h.state.IDFloors(),
		Withheld: h.withheld,
	}
	if !h.waiting() || !wholeLog && from.Notified < j.First() {
		return nil
	}
	var ctx context.Context
	ctx, h.cancel = context.WithCancel(context.Background())
	h.queue, err = h.host.Webhooks.Resume(ctx, &logpb.Log{Room: h.name, Claim: h.claim, First: j.First(), Records: j.Records(h.given())}, from)
	return err
}

func (h *webhooks) leaveToSuccessor() {
	if h.cancel != nil {
		h.cancel()
	}
}

// add takes each entry as it commits, and whether a recount of it has been proposed.
func (h *webhooks) add(committed *logpb.Entry, awaitsRecount bool) {
	h.withheld = append(h.withheld, committed)
	if awaitsRecount {
		h.recounting = append(h.recounting, committed.Event.Position)
	}
	if recount := committed.GetRecount(); recount != nil {
		// Recounts commit in order, and the entry that awaits the next one is withheld.
		i := slices.IndexFunc(h.withheld, func(e *logpb.Entry) bool { return e.Event.GetPosition() == recount.Position })
		h.withheld[i], h.recounting = room.Recounts{recount.Position: recount.Summaries}.Apply(h.withheld[i]), h.recounting[1:]
	}
	if committed.GetIdFloor().GetEpoch() < h.lifting {
		return
	}
	n := len(h.withheld)
	if len(h.recounting) > 0 {
		n = slices.IndexFunc(h.withheld, func(e *logpb.Entry) bool { return e.Event.GetPosition() == h.recounting[0] })
	}
	if h.queue != nil {
		for _, entry := range h.withheld[:n] {
			h.queue.Add(h.epoch, entry)
		}
	}
	h.lifting, h.withheld = 0, slices.Delete(h.withheld, 0, n)
}

// liftIDs keeps the ids of all events that are yet to commit above any that the store's earlier generations may have lost.
// A new era ends the meeting instead, with an id that must be below that era's.
func (h *webhooks) liftIDs() {
	leader, from := h.host.Store.LastHeartbeat(h.shard), h.journal.Committed()+1
	floor := uint64(epochs.FirstEpoch(leader.GetGeneration()))
	possible := h.host.Webhooks != nil && h.state.Version() >= version.IDFloors && leader.GetEra() == epochs.EraOf(h.claim)
	if !possible || floor <= h.state.IDFloors().Lift(h.epoch, math.MaxUint64) {
		return
	}
	h.lifting = floor
	h.journal.propose(&logpb.Entry{Detail: &logpb.Entry_IdFloor{IdFloor: &logpb.IdFloor{Epoch: floor, From: from}}})
	if h.queue != nil {
		h.queue.SetIDFloors(h.state.IDFloors())
	}
}

// owed returns the first position that the app has yet to hear of, or 0.
func (h *webhooks) owed() (position uint64) {
	if h.queue != nil {
		_, position = h.queue.Progress()
	}
	return position
}

// owes reports whether the app may have yet to hear of something in the log.
func (h *webhooks) owes() bool {
	owesLoss := h.queue != nil && (h.queue.Lost() != 0 || h.state.KeepsLosses())
	return h.waiting() || h.owed() != 0 || len(h.withheld) > 0 || owesLoss
}

// need widens a need for older records to cover the webhooks that are owed.
func (h *webhooks) need(n need) need {
	if h.waiting() {
		n.after = 0
	}
	if owed := h.owed(); owed != 0 {
		n.after = min(n.after, owed-1)
	}
	return n
}

// giveUpBefore drops the events that the log has had to trim.
func (h *webhooks) giveUpBefore(first uint64) {
	if owed := h.owed(); owed != 0 && owed < first {
		h.queue.GiveUp(first)
		h.note()
	}
}

// announceReset tells the app of a meeting whose log the store has lost, since no successor can.
func (h *webhooks) announceReset() {
	if h.state != nil && h.start(true) == nil && h.queue != nil {
		h.queue.StoreReset(h.state.SceneOfEnd(), h.journal.summariesOf(room.End(signalpb.End_REASON_STORE_RESET).Event)...)
		h.cancel = nil
	}
}

// holdSuccessors keeps later owners on this worker from overtaking an announceReset that may be about to come.
// Any goroutine may call it.
func (h *webhooks) holdSuccessors() (release func()) {
	if h.host.Webhooks == nil {
		return func() {}
	}
	return h.host.Webhooks.Hold(h.name, h.epoch)
}

// note logs how far deliveries have come.
func (h *webhooks) note() {
	if h.queue == nil {
		return
	}
	h.noteMark()
	if lost := h.queue.Lost(); lost > h.state.WebhooksLost() {
		h.journal.propose(&logpb.Entry{Detail: &logpb.Entry_WebhooksLost{WebhooksLost: lost}})
	}
	done, _ := h.queue.Progress()
	if notified := h.state.Notified(); done > notified || notified+1 < h.journal.First() {
		h.vouch()
	}
}

// vouch logs how far nothing is owed. It comes before each trim, so that a successor can tell
// records that went when they could from records that were lost, whoever dropped them.
func (h *webhooks) vouch() {
	if h.queue == nil {
		return
	}
	if settled := h.queue.Settled(h.given()); settled > h.state.Notified() {
		if settled == h.journal.Last() {
			settled++ // The entry covers itself, or an idle room would never come to rest.
		}
		h.journal.propose(&logpb.Entry{Detail: &logpb.Entry_Notified{Notified: settled}})
	}
}

// vouchForOldTrims comes before the rise of a log whose version trimmed without vouching. First is the store's oldest position.
func (h *webhooks) vouchForOldTrims(first uint64) {
	notified := h.state.Notified()
	if owesLoss := h.state.WebhooksLost() > notified; h.state.Legacy() && notified+1 < first && !owesLoss {
		h.journal.propose(&logpb.Entry{Detail: &logpb.Entry_Notified{Notified: first - 1}})
	}
}

// noteMark keeps the log while the worker's notice of other rooms' losses depends on it.
func (h *webhooks) noteMark() {
	marked := h.state.KeepsLosses()
	if h.journal.Committed() < h.markedAt {
		return
	}
	if keeps := h.queue.KeepsLosses(marked); keeps != marked {
		h.journal.propose(&logpb.Entry{Detail: &logpb.Entry_KeepsLosses{KeepsLosses: keeps}})
		h.markedAt = h.journal.Last()
	}
}
