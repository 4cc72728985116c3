package datachannel

// IsInit reports whether a packet begins an association.
func IsInit(packet []byte) bool {
	return len(packet) > commonHeader && packet[commonHeader] == typeInit
}

// Owns reports whether a packet has this association's tag.
func (a *Association) Owns(packet []byte) bool {
	return len(packet) > commonHeader && be.Uint32(packet[4:]) == a.ownTag
}

// Restarted returns an association that waits for the same client, whose channels stay open. It has none of this one's messages.
func (a *Association) Restarted() *Association {
	next := New(a.cfg)
	next.cfg.Own, next.Deaf, next.Withholds, next.in.next = nil, a.Deaf, a.Withholds, a.in.next&^0xffff
	for _, c := range a.channels {
		next.open(c.Stream, c.Label)
	}
	return next
}
