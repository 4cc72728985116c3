package worker

import (
	"context"

	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// webhooks is an owner's share in telling the app. The log is the queue: a
// successor starts again after the last notified entry, so the records from the
// first one owed must stay in the store. The zero value sends nothing.
type webhooks struct {
	queue  *webhook.Queue
	cancel context.CancelFunc
}

func (o *owner) startWebhooks(log *logpb.Log) (err error) {
	if sender := o.worker.webhooks; sender != nil {
		var ctx context.Context
		ctx, o.webhooks.cancel = context.WithCancel(context.Background())
		o.webhooks.queue, err = sender.Resume(ctx, log, webhook.From{Shard: o.shard, Notified: o.state.Notified(), Lost: o.state.WebhooksLost()})
	}
	return err
}

// stopWebhooks leaves the rest to the next owner, if there will be one.
func (o *owner) stopWebhooks() {
	if o.webhooks.cancel != nil && o.released != clusterpb.Release_REASON_ENDED {
		o.webhooks.cancel()
	}
}

func (h *webhooks) add(epoch uint64, committed *signalpb.Event) {
	if h.queue != nil {
		h.queue.Add(epoch, committed)
	}
}

// progress returns the last position done with, and the first still owed or 0.
func (h *webhooks) progress() (done, owed uint64) {
	if h.queue == nil {
		return 0, 0
	}
	return h.queue.Progress()
}

// lost returns the position through which events were given up, until the app has been told.
func (h *webhooks) lost() uint64 {
	if h.queue == nil {
		return 0
	}
	return h.queue.Lost()
}

// giveUpWebhooks drops the events that the log has had to trim.
func (o *owner) giveUpWebhooks() {
	if _, owed := o.webhooks.progress(); owed != 0 && owed < o.journal.First() {
		o.webhooks.queue.GiveUp(o.journal.First())
		o.noteWebhooks()
	}
}

// announceReset tells the app of a meeting whose log the store has lost, since no successor can.
func (h *webhooks) announceReset() {
	if h.queue != nil {
		h.queue.StoreReset()
		h.cancel = nil
	}
}

// noteWebhooks logs how far deliveries have come.
func (o *owner) noteWebhooks() {
	if lost := o.webhooks.lost(); lost > o.state.WebhooksLost() {
		o.propose(&logpb.Entry{Detail: &logpb.Entry_WebhooksLost{WebhooksLost: lost}})
	}
	if done, _ := o.webhooks.progress(); done > o.state.Notified() {
		o.propose(&logpb.Entry{Detail: &logpb.Entry_Notified{Notified: done}})
	}
}

// owes reports whether the app has yet to hear of something in the log.
func (h *webhooks) owes() bool {
	_, owed := h.progress()
	return owed != 0 || h.lost() != 0
}
