package roomlog

// LastRan says until when an owner of rooms is known to have run. A leader that has never heard it has no other way to tell.
type LastRan struct {
	Worker uint64
	// Time is on the shard's clock.
	Time int64
}

func appendLastRan(b []byte, all []LastRan) []byte {
	b = appendNumbers(b, uint64(len(all)))
	for _, each := range all {
		b = appendNumbers(b, each.Worker, uint64(each.Time))
	}
	return b
}

func readLastRan(r *reader) (all []LastRan) {
	for n := r.number(); n > 0 && r.err == nil; n-- {
		all = append(all, LastRan{Worker: r.number(), Time: int64(r.number())})
	}
	return all
}
