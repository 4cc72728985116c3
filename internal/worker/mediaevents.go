package worker

import (
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Notify implements plane.Owner.
func (o *owner) Notify(event plane.Event) { o.post(func() { o.fromMedia(event) }) }

// StoreUp implements plane.Owner.
func (o *owner) StoreUp() bool { return o.storeUp() }

func (o *owner) fromMedia(event plane.Event) {
	switch e := event.(type) {
	case plane.Handshaken:
		o.handshaken(e)
	case plane.NeedsKeys:
		o.askForKeys(e.Peer)
	case plane.Rotated:
		o.rotated(e.Peer, e.SSRCs, e.Confirm)
	case plane.RotatedPast:
		held := e.Tag.(heldSession)
		o.accept(held.session, held.start)
	case plane.Sequenced:
		o.sequenced(e.Peer, e.Sequence)
	case plane.Paused:
		o.setPaused(o.personOf(e.Peer), e.Tracks)
	case plane.Talking:
		o.talking(e.Tracks)
	case plane.Checkpoint:
		o.checkpoint(e)
	case plane.Moved:
		delete(o.handoff.unmoved, e.Peer.ID)
	case plane.Notice:
		o.noticed(e)
	case plane.Precopied:
		o.precopied(e.Parts)
	case plane.Exported:
		o.exported(e.Parts)
	case plane.Heard:
		o.stopIfDeserted(e.At)
	case plane.Failed:
		o.fail(e.Err)
	}
}

func (o *owner) checkpoint(c plane.Checkpoint) {
	if o.phase == running {
		o.propose(&logpb.Entry{Detail: &logpb.Entry_Checkpoint{Checkpoint: c.Entry}})
		o.after(func() { o.media.Commit(c) })
	}
}

// askForKeys has the client make a new transport, by a Route that has no keys. This
// one goes on meanwhile, as the client may have no way to hear of that.
func (o *owner) askForKeys(peer *plane.Peer) {
	if p := o.personOf(peer); p != nil && o.storeUp() {
		o.log.Warn("a stream cannot be told from a replay", "participant", p.id, "identity", p.identity)
		route := o.routeOf(p)
		route.IceUfrag, route.Keyed = plane.NewUfrag(), false
		p.tell(forClient(o.epoch, &signalpb.ServerMessage{Kind: &signalpb.ServerMessage_Route{Route: route}}))
	}
}
