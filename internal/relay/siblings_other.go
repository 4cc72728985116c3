//go:build !linux

package relay

// watchSiblings has nothing to do, since only Linux spreads clients over the relays of one port.
func (*relay) watchSiblings() (stop func()) { return func() {} }
