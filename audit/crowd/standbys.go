package crowd

import "github.com/lanternwork/lantern/audit/record"

// Standby returns the media address of the last standby that a room's clients were told of, or "".
func (c *Crowd) Standby(room string) string {
	stored, _ := c.standbys.Load(room)
	address, _ := stored.(string)
	return address
}

// isStandbyCheck finds the attribute ICE-CONTROLLED, which the Go client sends only to a standby.
func isStandbyCheck(datagram []byte) bool { return record.STUNAttribute(datagram, 0x8029) != nil }
