package owner

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// load is the one takeover path. It serves a new room, a crash and a drain;
// a drain differs only in waiting for a handoff state in place of beginning new blocks.
func (o *Owner) load(assign *clusterpb.Assign, prepared *Preparation) error {
	o.takeover.queued, o.takeover.prepared = o.clock()-o.since, prepared != nil
	drained := o.claim.Cause == logpb.Claim_CAUSE_DRAINED
	if drained {
		o.host.Handoffs.Open(o.claim.Previous) // If it is not open yet, it is dialled meanwhile.
	}
	loaded, err := prepared.complete(assign, o.host.Keys)
	if err != nil {
		return err
	}
	if o.journal.Writer, err = loaded.Promote(epochs.Epoch(o.epoch)); err != nil {
		return err
	}
	o.state, o.takeover.replaying = loaded.State(), o.clock()-o.since-o.takeover.queued
	if version := o.state.Settings().GetVersion(); version > room.Version {
		return fmt.Errorf("the room needs version %d, and this worker has %d", version, room.Version)
	}
	o.retention.start(loaded)
	o.state.MeasureWith(o.retention.space)
	if err := o.webhooks.start(o.retention.whole()); err != nil {
		return err
	}
	if drained {
		// The old owner takes about as long to stop and export as the rest of this does.
		o.incoming.ask()
	}
	o.transports.lineage = cmp.Or(o.claim.Lineage, o.host.Store.Lineage(o.shard)) // A new era's claims name none.
	o.restore(&loaded.keyring, drained)
	o.meters.awaitReadings()
	if drained { //mutant:await-handoff
		o.incoming.heard = o.clock()
		o.tickWithin(busyTickInterval)
	} else {
		o.begin()
	}
	return nil
}

// restore adds the log's participants, tracks and guests, as their entries did under earlier owners.
func (o *Owner) restore(keyring *keyring, drained bool) {
	o.transports.proof = o.successionProof()
	var keyed []plane.Keyed
	for _, member := range o.state.Members() {
		p := o.addPerson(member)
		if keys, ciphers, err := keyring.open(member); err != nil {
			o.log.Warn("cannot open a participant's keys", "participant", p.id, "error", err)
		} else if keys != nil || ciphers != nil {
			p.keyed, keyed = true, append(keyed, plane.Keyed{Peer: p.peer, Logged: member, Keys: keys, Ciphers: ciphers})
		}
	}
	for _, track := range o.state.Tracks() {
		o.playable.add(track)
		o.addTrack(track)
	}
	o.media.Restore(keyed, drained)
	o.demands.restore()
	o.guestList.show(o.state.Guests())
}

// arrival says how the room has come here.
func (o *Owner) arrival() plane.Takeover {
	now := o.host.Now()
	offset := o.roomClock.Offset(now)
	outages, started := &o.host.outages[o.shard], o.state.Started()-offset
	arrival := plane.Takeover{Claimed: claimedAt(o.claim), Proof: o.transports.proof, AfterOutage: outages.met(started, now)}
	if arrival.Proof != nil {
		crashed := arrival.Claimed - time.Duration(o.claim.SilenceUs)*time.Microsecond - offset
		known := o.claim.SilenceUs != 0 && o.claim.OutageUs == 0
		// The last owner may have changed SSRCs at its own takeover, for an outage that only it knew of.
		lastTakeover := o.state.CrashBefore()
		unlogged := lastTakeover != 0 && crashed < lastTakeover-offset+checkpointSpan
		arrival.Uninformed = unlogged || outages.mayHaveMissed(started, crashed, known, now)
	}
	return arrival
}

// begin starts the media, and with that the clients are told.
func (o *Owner) begin() {
	for _, r := range o.media.Start() {
		p := o.people[r.Peer.ID]
		p.ssrcs, p.confirm = r.SSRCs, r.Confirm
	}
	arrival := o.arrival()
	o.transports.inDoubt = arrival.InDoubt()
	if !arrival.AfterOutage {
		o.attendance.inheritAbsences() // The log has nobody's return during an outage.
		o.meeting.inheritWait()
	}
	o.media.Nominate(arrival)
	o.takeover.loading = o.clock() - o.since
	o.enter(Running)
	o.takeover.ran, o.takeover.logSize = o.since, o.retention.size+o.journal.SizeAfter(0)
	o.snapshot() // A log that is full must be trimmed before anything is added to it.
	o.webhooks.vouchForOldTrims(o.retention.oldestStored())
	o.meeting.open()
	o.vouch()
	o.tellFailedOwners()
	o.count(o.clock())
	takeoverSeconds.WithLabelValues(causeName(o.claim.Cause)).Observe(o.takeover.loading.Seconds())
}

// vouch logs that the room has run on into the store's present lineage, so that a successor may use its keys.
func (o *Owner) vouch() {
	if o.phase != Running {
		return
	}
	lineage := o.host.Store.Lineage(o.shard)
	o.transports.enterLineage(lineage)
	if entry := o.state.Vouch(lineage); entry != nil {
		o.journal.propose(entry)
		if o.outgoing.vouched {
			o.outgoing.heldUntil = o.journal.Last()
		}
		o.outgoing.vouched = true
		o.transports.vouched()
	}
	o.webhooks.liftIDs()
}

// takeover is how a room came to run here, until that has been logged.
type takeover struct {
	// loading is the time from the Assign until ran.
	loading, ran time.Duration
	// Of that time, the room waited for its turn during queued, and applied the log during replaying.
	queued, replaying time.Duration
	logSize           int
	prepared          bool
}

// logTakeover is called once the rush is over, since a line costs a tenth of a small room's
// takeover. The line bears the time at which the room began to run.
func (o *Owner) logTakeover() {
	t, ctx := o.takeover, context.Background()
	if t.ran == 0 {
		return
	}
	o.takeover = (takeover{})
	if o.claim.Previous == nil || !o.log.Enabled(ctx, slog.LevelInfo) {
		return
	}
	line := slog.NewRecord(time.Now().Add(t.ran-o.clock()), slog.LevelInfo, "room taken over", 0)
	line.Add("from", o.claim.Previous.Name, "cause", causeName(o.claim.Cause), "participants", len(o.people), "log_kib", t.logSize>>10,
		"prepared", t.prepared, "queued", t.queued.Round(10*time.Microsecond), "replaying", t.replaying.Round(10*time.Microsecond),
		"assign_to_running", t.loading.Round(10*time.Microsecond), "claim_to_running", (t.ran - claimedAt(o.claim)).Round(100*time.Microsecond))
	_ = o.log.Handler().Handle(ctx, line) // As with any other line, there is nowhere to report a failure.
}
