package roomlog

// Reserve is what admission remembers of the fleet's recent past, so that the next leader decides alike.
// Its times are on the shard's clock.
type Reserve struct {
	// Capacities has those that the fleet has counted on, greatest first.
	Capacities []Capacity
	// CrowdedUntil is when those who were last held back count as gone.
	CrowdedUntil int64
}

// Capacity is a size of the fleet, which admission counts on until a time.
type Capacity struct {
	Seats, Cost uint64
	Until       int64
}

// appendTo stores each time as how far it lies after now, which takes fewer bytes.
func (r *Reserve) appendTo(b []byte, now int64) []byte {
	left := func(until int64) uint64 { return uint64(max(until-now, 0)) }
	b = appendNumbers(b, left(r.CrowdedUntil), uint64(len(r.Capacities)))
	for _, c := range r.Capacities {
		b = appendNumbers(b, c.Seats, c.Cost, left(c.Until))
	}
	return b
}

func readReserve(r *reader, now int64) Reserve {
	reserve := Reserve{CrowdedUntil: now + int64(r.number())}
	for n := r.number(); n > 0 && r.err == nil; n-- {
		reserve.Capacities = append(reserve.Capacities, Capacity{Seats: r.number(), Cost: r.number(), Until: now + int64(r.number())})
	}
	return reserve
}
