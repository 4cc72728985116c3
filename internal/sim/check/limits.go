package check

import "time"

// The numbers in the promises and in the definitions that they rest on.
const (
	// usableAge is the oldest that a frame may be and still be shown.
	usableAge = 400 * time.Millisecond
	// aftermath is how long a fault is watched.
	aftermath = 5 * time.Second
	// frozenGap is the shortest gap that counts as frozen time.
	frozenGap = 100 * time.Millisecond
	// noticeableGap is too long for a drain or a bystander.
	noticeableGap = 200 * time.Millisecond
	// recoveryLimit bounds the 99th percentile of a failure's gaps.
	recoveryLimit = 2 * time.Second
	// relayReturn is how long after a relay's crash its people's gaps may begin.
	relayReturn = 600 * time.Millisecond
	// failingSilence is how long a worker must be silent to be given up on no other evidence.
	failingSilence = 300 * time.Millisecond
	// mostDials is how many dials for one request are the client's own time while a gateway is at fault.
	mostDials = 3
	// mediaGrace is how long a source's packets may still come once it is not due.
	mediaGrace = time.Second
	// refusalLimit is how quickly a request is refused without a quorum.
	refusalLimit = time.Second
	// refusalGrace is how long after its reason has passed a request may still be refused.
	refusalGrace = 2 * time.Second
	// clockLag is how far a gateway's copy of a shard's clock may be behind.
	clockLag = 250 * time.Millisecond
	// unexplainedGap is too long where no fault is near.
	unexplainedGap = 300 * time.Millisecond
	// longAbsence is the 30 s after which somebody times out, less what a client may take to notice that it is away.
	longAbsence = 20 * time.Second
	// heavyLoss is the share above which chance alone can take a noticeableGap of audio.
	heavyLoss = 0.1
	// Baseline is the time before a fault that stands for the load without it.
	Baseline = 3 * time.Second
)

// The service's limits, from docs/limits.md. A refusal is fair only beyond them.
const (
	// roomBytesPerSecond is a room's budget for messages.
	roomBytesPerSecond = 256 << 10
	// messagesPerSecond is a connection's. Each full KiB counts as one more.
	messagesPerSecond = 200
	// defaultCapacity is how many participants a worker takes.
	defaultCapacity = 5000
)
