package judge

// A storm may take away the quorum, every worker, or a client's every gateway, and the judge
// cannot tell when. So what needs those is due only once the storm is over. All else holds as ever.

// stormIn returns the last storm that was felt in a span. It is felt until the store has had its time to return.
func (v *Verdict) stormIn(during span) (felt span, found bool) {
	for _, s := range v.storms {
		if s.To += recoveryLimit; s.Overlaps(during) {
			felt, found = s, true
		}
	}
	return felt, found
}

// weathered reports whether a wait was in a storm, and ended soon enough after it.
func (v *Verdict) weathered(wait span) bool {
	felt, found := v.stormIn(wait)
	return found && wait.To <= felt.To+recoveryLimit
}
