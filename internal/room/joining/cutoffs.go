package joining

import (
	"cmp"
	"time"

	"github.com/lanternwork/lantern/internal/version"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A decision holds against the tokens from before it. Those are dated by the app's clock, so a room keeps track of that.

const (
	// maxIssuerMargin is the most that is added to how far the app's clock has been seen to be ahead.
	maxIssuerMargin = time.Second
	// ignoredSkew is how far two clocks may differ before one of them counts as wrong.
	ignoredSkew = time.Second
	// ignoredLead is the same for a shard's clock that is ahead. A delay cannot explain that, since copies of the clock only ever lag.
	ignoredLead = 50 * time.Millisecond
)

// AgreedSkew returns how far wall time is ahead of the room's clock, by two servers' clocks, or 0 unless both find it far off.
// Tokens are dated by wall time, and a shard's clock keeps any error that it began with.
func AgreedSkew(aUs, bUs int64) int64 {
	nearer := max(min(aUs, bUs), min(max(aUs, bUs), 0))
	if nearer > ignoredSkew.Microseconds() || -nearer > ignoredLead.Microseconds() {
		return nearer
	}
	return 0
}

// CredibleLead returns how far an owner's wall clock is ahead of the room's, or 0 if that adds nothing to the known skew, or too much to be believed.
// The room's clock always lags a little, so a token that was signed just before a decision would otherwise pass for newer.
func (e *Entrance) CredibleLead(entry *logpb.Entry, leadUs int64) int64 {
	if more := leadUs - e.skewAt(entry); more <= 0 || more > ignoredSkew.Microseconds() {
		return 0
	}
	return leadUs
}

// noteToken learns from a token's iat how far the app's clock is ahead of the room's. It may be behind a shard's clock that is fast.
func (e *Entrance) noteToken(token HeldToken, nowUs int64) {
	aheadUs := token.GetIssuedUs() - nowUs
	isFirst := e.issuerAheadUs == 0 && e.present.Version() >= version.IssuerLead
	bothDated := nowUs != 0 && token.GetIssuedUs() != 0
	if bothDated && (isFirst || aheadUs > e.issuerAheadUs) {
		e.issuerAheadUs = aheadUs
	}
}

// ClockSkewUs is how far wall time is known to be ahead of the room's clock.
func (e *Entrance) ClockSkewUs() int64 { return e.clockSkewUs }

// skewAt is ClockSkewUs once an entry is applied.
func (e *Entrance) skewAt(entry *logpb.Entry) int64 {
	isDatedCommand := entry.Command != 0 && e.present.Version() >= version.CommandSkew //mutant:command-skew
	if entry.Event.GetJoined() != nil || entry.GetGuest() != nil || isDatedCommand {
		return entry.ClockSkewUs
	}
	return e.clockSkewUs
}

// noteClocks takes each entry. If the room's clock has leapt ahead, the app's is less far ahead of it.
func (e *Entrance) noteClocks(entry *logpb.Entry) {
	leapUs := e.clockSkewUs - e.skewAt(entry)
	if leapUs > ignoredSkew.Microseconds() && e.issuerAheadUs != 0 && e.present.Version() >= version.IssuerLead {
		e.issuerAheadUs -= leapUs
	}
	e.clockSkewUs, e.wallAheadUs = e.skewAt(entry), entry.WallAheadUs
}

// Cutoff returns the latest iat that a token which exists by now can have. Tokens are
// dated by the app's clock, so one that was signed a moment ago may seem to be from the future.
func (e *Entrance) Cutoff(held HeldToken, nowUs int64) int64 {
	// A token is older than its iat by the time that it is seen, so a clock that is ahead is further ahead than it shows.
	leadUs := e.issuerAheadUs
	if e.present.Version() >= version.IssuerLead {
		leadUs = max(leadUs-cmp.Or(e.wallAheadUs, e.clockSkewUs), 0)
	}
	return e.cutoffWithMargin(held, nowUs, min(leadUs, maxIssuerMargin.Microseconds()))
}

func (e *Entrance) cutoffWithMargin(held HeldToken, nowUs, marginUs int64) int64 {
	aheadUs := cmp.Or(e.wallAheadUs, e.clockSkewUs)
	if e.issuerAheadUs != 0 {
		aheadUs = max(aheadUs, e.issuerAheadUs+marginUs)
	}
	return max(nowUs+aheadUs, held.GetIssuedUs()) //mutant:token-cutoff
}
