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
	// mediaGrace is how long a source's packets may still come once it is not due.
	mediaGrace = time.Second
	// refusalLimit is how quickly a request is refused without a quorum.
	refusalLimit = time.Second
	// storeGrace is how long after a store fault a request may still be refused.
	storeGrace = 2 * time.Second
)
