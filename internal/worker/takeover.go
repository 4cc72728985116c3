package worker

import (
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/media/index"
	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
)

// load is the one takeover path. It serves a new room, a crash and a drain;
// a drain differs only in waiting for a handoff state in place of beginning new blocks.
func (o *owner) load(log *logpb.Log, prepared *preparation) error {
	drained := log.Claim.Cause == logpb.Claim_CAUSE_DRAINED
	if drained {
		o.worker.handoffLinks.open(log.Claim.Previous) // If it is not open yet, it is dialled meanwhile.
	}
	loaded, err := o.worker.complete(prepared, log)
	if err != nil {
		return err
	}
	writer, err := loaded.Promote(room.Epoch(o.epoch))
	if err != nil {
		return err
	}
	o.state, o.journal, o.history = writer.State(), &journal{Writer: writer}, loaded.history
	if version := o.state.Settings().GetVersion(); version > room.Version {
		return fmt.Errorf("the room needs version %d, and this worker has %d", version, room.Version)
	}
	if err := o.startWebhooks(&logpb.Log{Room: o.name, Claim: log.Claim, First: writer.First(), Records: writer.Records(writer.Last())}); err != nil {
		return err
	}
	o.handoff.claim = log.Claim
	o.handoff.cause, o.handoff.proof = causeName(log.Claim.Cause), o.successionProof()

	if drained {
		// The old owner takes about as long to stop and export as the rest of this does.
		o.handoff.stream = o.worker.handoffLinks.ask(o, log.Claim)
	}

	for _, track := range o.state.Tracks() {
		o.media.Publish(track)
	}
	var keyed []plane.Keyed
	for _, member := range o.state.Members() {
		p := o.addPerson(member.Participant, member.Credentials, member.JoinedAt)
		o.connect(p, member.Credentials.Transport, member.TransportCounter)
		if keys := o.openKeys(member); keys != nil {
			p.keyed, keyed = true, append(keyed, plane.Keyed{Peer: p.peer, Logged: member, Keys: keys})
		}
	}
	o.media.Restore(keyed, drained)
	for _, track := range o.state.Tracks() {
		o.addTrack(track)
	}
	watched := o.watchedLayers()
	for id, d := range o.demands {
		// An unwatched layer must not linger here: starting it again costs a keyframe.
		*d = demand{track: d.track, layers: max(watched[id], 1)}
		d.need(d.layers, o.clock())
	}
	if drained {
		o.handoff.heard = o.clock()
	} else {
		o.begin()
	}
	return nil
}

// openKeys returns nil for a participant that must make a new handshake.
func (o *owner) openKeys(member *logpb.Member) *index.Keys {
	if member.SealedKeys == nil {
		return nil
	}
	plain, err := o.worker.keys.Open(member.SealedKeys, o.sealContext(member.Participant.Id))
	if err != nil || len(plain) != index.KeysSize {
		o.log.Warn("cannot open a participant's keys", "participant", member.Participant.Id, "error", err)
		return nil
	}
	return (*index.Keys)(plain)
}

// begin hands the partitions, which were the owner's to build until now, to their
// loops, and then tells the clients.
func (o *owner) begin() {
	for _, r := range o.media.Start() {
		p := o.people[r.Peer.ID]
		p.ssrcs, p.confirm = r.SSRCs, r.Confirm
	}
	loading := o.clock() - o.since
	o.enter(running)
	o.handoff.began = o.since
	o.snapshot() // A log that is full must be trimmed before anything is added to it.
	o.openMeeting()

	claim := o.handoff.claim
	takeoverSeconds.WithLabelValues(o.handoff.cause).Observe(loading.Seconds())
	if claim.Previous != nil {
		o.log.Info("room taken over", "from", claim.Previous.Name, "cause", o.handoff.cause, "participants", len(o.people),
			"log_kib", (o.history.size+o.journal.SizeAfter(0))>>10, "assign_to_running", loading.Round(100*time.Microsecond),
			"claim_to_running", (o.clock() - time.Duration(claim.TimeUs)*time.Microsecond).Round(100*time.Microsecond))
	}
}
