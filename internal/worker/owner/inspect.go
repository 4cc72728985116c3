package owner

import (
	"log/slog"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/internal/webhook"
	"github.com/lanternwork/lantern/internal/worker/handoff"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// This file lets the seeded simulation schedule an owner, look into it, and bring about moments that no message can.
// The simulation has one goroutine. Nothing else may call these methods, since they do not take the owner's turn.

// Woken returns a channel that has a value when the owner has work for a Step.
func (o *Owner) Woken() <-chan struct{} { return o.inbox.Filled }

// Phase returns the owner's phase.
func (o *Owner) Phase() Phase { return o.phase }

// State returns the room's state through every entry proposed, or nil before the log has loaded.
func (o *Owner) State() *room.State { return o.state }

// Media returns the room's part of the media plane.
func (o *Owner) Media() *plane.Room { return o.media }

// Status describes a running owner.
type Status struct {
	// Sessions counts those that are open, and Queued those of them that wait to be served.
	Sessions, Queued int
	// Backlogged means that the owner refuses changes until the store has caught up.
	Backlogged bool
	// WholeLog means that the owner has fetched all of the records from before its snapshot.
	WholeLog bool
	// UntilSnapshot is the time until the next regular snapshot.
	UntilSnapshot time.Duration
	// Talkers is what the room was last told, and TalkersComplete whether everybody has had time to be heard.
	Talkers         *signalpb.Talkers
	TalkersComplete bool
	// Log is the owner's copy of the log.
	Log *replica.Writer
	// ToSuccessor is the stream of a drain, once the successor has asked.
	ToSuccessor handoff.Conn
	// Webhooks is nil until deliveries have begun.
	Webhooks *webhook.Queue
}

// Status returns the owner's status.
func (o *Owner) Status() Status {
	return Status{
		Sessions: len(o.audience.sessions), Queued: len(o.reception.queue), Backlogged: o.journal.backlogged(),
		WholeLog: o.retention.whole(), UntilSnapshot: o.retention.snapshotDue - o.awake,
		Talkers: o.talkers.message.GetMessage().GetTalkers(), TalkersComplete: o.talkers.complete,
		Log: o.journal.Writer, ToSuccessor: o.outgoing.stream, Webhooks: o.webhooks.queue,
	}
}

// Propose has the owner log an entry that no rule of the room has decided on.
func (o *Owner) Propose(entry *logpb.Entry) { o.Post(func() { o.journal.propose(entry) }) }

// Stop ends the owner without a word to the store.
func (o *Owner) Stop() { o.Post(o.stop) }

// Enter moves the owner to a phase, as if it alone had heard the reason.
func (o *Owner) Enter(p Phase) { o.Post(func() { o.enter(p) }) }

// LogTo replaces the owner's logger.
func (o *Owner) LogTo(log *slog.Logger) { o.log = log }
