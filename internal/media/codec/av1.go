package codec

// inspectAV1 reads the aggregation header (RTP Payload Format for AV1, section 4.4). All else that could
// be known of a frame is in the dependency descriptor, which lantern does not negotiate.
func inspectAV1(payload []byte) Info {
	const continuesElement, beginsSequence = 0x80, 0x08
	key := len(payload) > 1 && payload[0]&(continuesElement|beginsSequence) == beginsSequence
	return Info{Key: key, Start: key}
}
