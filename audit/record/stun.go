package record

// STUNAttribute returns an attribute's value, or nil if the datagram is no STUN message that has it (RFC 8489, sections 5 and 14).
func STUNAttribute(datagram []byte, kind uint16) []byte {
	const header = 20
	if len(datagram) < header || datagram[0] > 3 {
		return nil
	}
	for rest := datagram[header:]; len(rest) >= 4; {
		size := min(int(order.Uint16(rest[2:])), len(rest)-4)
		if order.Uint16(rest) == kind {
			return rest[4 : 4+size]
		}
		rest = rest[min(4+(size+3)&^3, len(rest)):]
	}
	return nil
}
