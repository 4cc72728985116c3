//go:build !race

package seeded

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// version is the one that the store has for the room.
func (d *desk) version() uint32 { return d.w.Store.table.Room(d.room).Version }

func TestKeysThatOnlyTheGrantsRecordAreLocked(t *testing.T) {
	atDesk(t, func(d *desk) {
		admission := d.admission("eve")
		admission.Grants.SignedKeys = []string{"role"}
		expect(t, "her change", d.join(admission).ask(`attributes {values {key: "role" value: "host"}}`), signalpb.Error_CODE_FORBIDDEN)
		d.about("eve", `grants {publish: false}`)
		expect(t, "after a reload she may publish", d.join(d.admission("eve")).attached.GetGrants().GetPublish(), false)
	})
}

// foundAtPreviousVersion replaces the store, which has no rooms yet, by one that the previous release founded.
func (d *desk) foundAtPreviousVersion() {
	s := d.w.Store
	s.betweenLeaders(func() {
		s.table, s.batches = roomlog.NewTable(), nil
		s.commitChange(func(*roomlog.PendingBatch) {})
		s.commit(roomlog.Fence(s.table, 1, s.micros()))
	})
}

func TestARoomKeepsThePreviousVersionUntilTheUpgradeIsFinished(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.foundAtPreviousVersion()
		ada := d.arrive(d.asking("ada"))
		d.admin(`policy {locked: true}`)
		d.move((*Worker).Drain)
		expect(t, "the version before", d.version(), version.Previous)
		ada = ada.resume()

		s := d.w.Store
		s.betweenLeaders(func() { s.commitChange(func(b *roomlog.PendingBatch) { b.Header.Upgrade() }) })
		expect(t, "the version after", d.version(), version.Current)
		expect(t, "the end of her call", ada.closed, nil)
	})
}

func TestAnOldRoomRisesWhenItIsLoadedAndItsRemovalsGetTheirDay(t *testing.T) {
	atDesk(t, func(d *desk) {
		spare, s := d.admission("eve"), d.w.Store
		eve := &signalpb.Participant{Id: 1, Identity: "eve"}
		left := &signalpb.Leave{Participant: 1, Identity: "eve", Reason: signalpb.Leave_REASON_REMOVED}
		nowUs := d.w.clock().UnixMicro()
		// The token that she joined with expires at once, and with it all that version 2 would hold against her.
		token := &logpb.Entry_Credentials{Credentials: &logpb.Credentials{IssuedUs: nowUs, ExpiresUs: nowUs + 1}}
		entries := [][]byte{
			mustMarshal(room.Open(2)),
			mustMarshal(&logpb.Entry{TimeUs: nowUs, Detail: token, Event: &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: eve}}}),
			mustMarshal(&logpb.Entry{TimeUs: nowUs, Event: &signalpb.Event{Kind: &signalpb.Event_Left{Left: left}}}),
		}
		s.betweenLeaders(func() {
			s.commitChange(func(b *roomlog.PendingBatch) {
				owner := d.w.Workers[0].self
				writer := roomlog.Writer{Room: d.room, Epoch: b.Claim(d.room, owner, logpb.Claim_CAUSE_CREATED).Epoch, Worker: owner.Id}
				orPanic(b.Append(writer, 2, entries, roomlog.Traits{Version: 2}))
				b.PutClaim(d.room, &logpb.Claim{Owner: owner, Cause: logpb.Claim_CAUSE_RELEASED, Lineage: s.lineage})
			})
		})
		expect(t, "the version", d.version(), version.Current)
		d.admin(`end {}`)
		d.w.Run(time.Minute)
		expect(t, "an older token that lasts longer", d.join(spare).closed.GetCode(), forbidden)
		expect(t, "a new token gets in", d.join(d.admission("eve")).attached != nil, true)
	})
}

func TestATokenOnlyRaisesASizeThatWasAnnouncedBeforeTheUpgrade(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.foundAtPreviousVersion()
		announcement := &clusterpb.Command{Create: true, ExpectedSize: new(uint32(300))}
		d.locate(announcement)
		d.command(announcement)
		s := d.w.Store
		s.betweenLeaders(func() { s.commitChange(func(b *roomlog.PendingBatch) { b.Header.Upgrade() }) })
		announced := func(by string, size uint32) uint32 {
			admission := d.admission(by)
			admission.ExpectedSize = size
			d.join(admission)
			return s.table.Room(d.room).Expected
		}
		expect(t, "the size after a smaller token", announced("ada", 10), 300)
		expect(t, "after a larger one", announced("bob", 400), 400)
		d.command(&clusterpb.Command{Create: true, ExpectedSize: new(uint32(20))})
		expect(t, "after the app has lowered it", announced("eve", 10), 20)
	})
}
