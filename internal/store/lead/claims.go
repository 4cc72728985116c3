package lead

// SetHistory gives the name of the store's history, which every claim bears. It precedes the first round.
func (t *Term) SetHistory(history uint64) { t.pendingBatch.History = history }
