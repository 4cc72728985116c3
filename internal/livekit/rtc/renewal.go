package rtc

import (
	"slices"

	"github.com/lanternwork/lantern/internal/datachannel"
	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/livekitpb"
)

// This file replaces keys that the room has dropped. The client resumes, is shown a new certificate, and makes another handshake.
// Recent builds of libwebrtc then restart SCTP too, and forget all that it held. So it is sent again what it had not
// acknowledged. If its SDK keeps what it has sent, it afterwards resumes once more to repeat that. journal/renewed-keys.md has the reasons.

// renewal is how far a connection has come with that.
type renewal int

const (
	notRenewing renewal = iota
	// keysDropped: the old records go on, so that the call can move to whichever gateway gets the resume.
	keysDropped
	// shaking: no packet has been taken under the new records.
	shaking
	// restarted: the client has yet to be asked for the packets that its last association lost.
	restarted
)

// renewable is false while earlier keys may yet commit.
func (c *connection) renewable() bool {
	return c.hello.restartsDTLS() && c.version() >= version.RenewedKeys && c.secured()
}

// dropKeys probes, since the answer has SCTP repeat at once what the handoff has lost. The first probe may find no path yet.
func (c *connection) dropKeys() {
	c.renewal = keysDropped
	c.channels.Probe()
	c.after(pathWait/4, c.channels.Probe)
}

// renewalDue reports that a resume would now replace some keys.
func (c *call) renewalDue() bool {
	dropped := slices.ContainsFunc(c.connections(), func(conn *connection) bool { return conn.renewal == keysDropped })
	return dropped && c.up.session.Epoch() == c.down.session.Epoch()
}

// followRenewal asks for each of the two resumes when its time has come. The first waits for her acknowledgements, since
// an older SDK drops no copy. If her path has ended with the last owner, she is asked to resume for that.
func (c *call) followRenewal() {
	due := c.renewalDue() && len(c.deliveries.sent) == 0
	if due && !c.renewalAsked {
		c.askForResume()
	}
	c.renewalAsked = due
	if c.up.renewal == restarted && c.movable() {
		c.up.renewal = notRenewing
		c.save()
		if c.hello.keepsPackets() {
			c.askForResume()
		}
	}
}

// renewKeys is part of a resume, whose descriptions then have a new fingerprint.
func (c *call) renewKeys() {
	c.deliveries.settle()
	if !c.renewalDue() {
		return
	}
	dtls, err := newDTLS()
	if err != nil {
		c.up.lose(err)
		return
	}
	for _, conn := range c.connections() {
		if conn.renewal != keysDropped {
			continue
		}
		conn.dtls, conn.fingerprint = dtls, dtls.Fingerprint
		conn.records, conn.lastFlight, conn.keyed, conn.renewal = nil, nil, false, shaking
		conn.endpoint.Fingerprint = conn.fingerprint
		if conn == c.down {
			c.subscriptions.forgetSSRCs()
		}
	}
}

// endRenewal looks at the first packet under new records, and reports whether to take it. The client repeats one that is not taken.
func (c *connection) endRenewal(packet []byte) bool {
	switch ms := c.messages; {
	case c.channels.Owns(packet):
		c.renewal, c.unsaved = notRenewing, true
	case !datachannel.IsInit(packet):
		return false
	case c.opensChannels:
		c.restartChannels(notRenewing)
	case ms.fencing || !ms.outbox.empty(): // Their marks would be taken for the new association's.
		return false
	default:
		c.restartChannels(restarted)
		restart := &livekitpb.Restart{Position: ms.session.Position(), Sequence: ms.order.last}
		ms.ledger, ms.order = ledger{}, sequencer{last: ms.order.last, restart: restart}
	}
	return true
}

func (c *connection) restartChannels(next renewal) {
	c.renewal, c.channels = next, c.channels.Restarted()
	if c.deliveries != nil {
		c.deliveries.takeBack()
	}
}
