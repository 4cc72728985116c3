//go:build !race

package worker

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// fleetAt has the store take every worker for one of some version.
func (d *desk) fleetAt(version uint32) {
	for _, sw := range d.w.workers {
		sw.shards.hello.Version = version
	}
	d.w.run(time.Second)
}

// version is the one by which the store places the room.
func (d *desk) version() uint32 { return d.w.store.table.Room(d.room).Version }

func TestARoomOfTheFirstVersionRisesForWhatThatWouldIgnore(t *testing.T) {
	for name, decide := range map[string]func(*desk){
		"a removal":       func(d *desk) { d.about("eve", `leave {}`) },
		"an attribute":    func(d *desk) { d.about("eve", `attributes {values {key: "k" value: "v"}}`) },
		"a silent person": func(d *desk) { pass := d.pass("bob"); pass.Grants.Message = new(false); d.join(pass) },
	} {
		t.Run(name, func(t *testing.T) {
			atDesk(t, func(d *desk) {
				d.fleetAt(1)
				d.join(d.pass("eve")).ask(`attributes {values {key: "hand" value: "up"}}`)
				d.command(&clusterpb.Command{Digest: 1, Change: changeOf(`message {}`)})
				expect(t, "the version before", d.version(), 1)
				decide(d)
				expect(t, "the version after", d.version(), 2)
			})
		})
	}
}

func TestAMeetingOfTheFirstVersionPassesItsKeysOn(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.fleetAt(1)
		d.join(d.pass("ada"))
		end := &clusterpb.Command{Id: 1, Digest: 1, Change: changeOf(`end {}`)}
		first := d.command(end)
		d.fleetAt(room.Version)
		bob := d.join(d.pass("bob"))
		expect(t, "the position of a repeat", d.command(end).GetPosition(), first.GetPosition())
		expect(t, "Bob's call", bob.resume().closed, nil)
		expect(t, "the next meeting's version", d.version(), room.Version)
	})
}

func TestARunningMeetingRisesOnlyWithTheFleetAndADecision(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.fleetAt(2)
		first := d.signed("eve", "role", "host")
		first.Grants.Moderate = true
		d.join(first)
		d.about("eve", `attributes {values {key: "role" value: "viewer"}}`)
		expect(t, "the version, with old workers left", d.version(), 2)
		d.fleetAt(room.Version)
		d.admin(`message {}`)
		expect(t, "the version, with no decision since", d.version(), 2)
		d.about("eve", `grants {moderate: false}`)
		expect(t, "the version, after one", d.version(), room.Version)
		d.crash()
		d.join(d.pass("eve"))
		expect(t, "her first token moderates", d.join(first).attached.GetGrants().GetModerate(), false)
		expect(t, "its attributes", d.attributesWith(first), "map[role:viewer]")
	})
}

func TestKeysThatOnlyTheGrantsRecordAreLocked(t *testing.T) {
	atDesk(t, func(d *desk) {
		pass := d.pass("eve")
		pass.Grants.SignedKeys = []string{"role"}
		expect(t, "her change", d.join(pass).ask(`attributes {values {key: "role" value: "host"}}`), signalpb.Error_CODE_FORBIDDEN)
		d.about("eve", `grants {publish: false}`)
		expect(t, "after a reload she may publish", d.join(d.pass("eve")).attached.GetGrants().GetPublish(), false)
	})
}

// removeInTheSecondVersion removes Eve, whose token is about to expire, and returns another that she has.
func (d *desk) removeInTheSecondVersion() (spare *clusterpb.Admission) {
	d.fleetAt(2)
	spare, used := d.pass("eve"), d.pass("eve")
	used.ExpiresUs = used.IssuedUs + 5e6
	d.join(d.pass("ada"))
	d.join(used)
	d.about("eve", `leave {}`)
	return spare
}

func TestARemovalFromBeforeAnUpgradeBarsOlderTokensForADay(t *testing.T) {
	atDesk(t, func(d *desk) {
		spare := d.removeInTheSecondVersion()
		d.fleetAt(room.Version)
		d.admin(`end {}`)
		d.w.run(time.Minute)
		expect(t, "an older token that lasts longer", d.join(spare).closed.GetCode(), forbidden)
		expect(t, "a new token gets in", d.join(d.pass("eve")).attached != nil, true)
	})
}

func TestARemovalBarsOlderTokensThoughItsMeetingEndsInAnUpgrade(t *testing.T) {
	knownbug.Expect(t, "an older token that lasts longer")
	atDesk(t, func(d *desk) {
		spare := d.removeInTheSecondVersion()
		d.admin(`end {}`)
		d.w.run(time.Minute)
		d.fleetAt(room.Version)
		expect(t, "an older token that lasts longer", d.join(spare).closed.GetCode(), forbidden)
	})
}

func TestARiseRevivesNoRemovalAgainstTheJoinThatCausedIt(t *testing.T) {
	atDesk(t, func(d *desk) {
		spare := d.removeInTheSecondVersion()
		d.command(&clusterpb.Command{Digest: 1, Change: changeOf(`end {}`)})
		d.w.run(time.Minute)
		d.fleetAt(room.Version)
		in := d.join(spare).attached != nil
		expect(t, "she is in the room or removed, and not both", in != (len(d.state().Removed()) > 0), true)
	})
}
