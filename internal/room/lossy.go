package room

// Limits on lossy messages, which skip the log. What is over a limit is dropped.
const (
	// MaxLossy bounds the topic and data together, in bytes.
	MaxLossy = 1 << 10
	// A participant may send LossyRate a second, after a burst of LossyBurst.
	LossyRate  = 60
	LossyBurst = 60
	// LossyDeliveries bounds a room's messages a second, times their recipients.
	LossyDeliveries = 50_000
)
