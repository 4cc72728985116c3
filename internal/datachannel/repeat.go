package datachannel

import "time"

// A leap passes over whatever a crashed predecessor had on its way. If the network has lost some of that, the client's SCTP then hands over
// what had waited behind it, and its own numbers no longer say what is missing. So a successor that knows where those messages lay
// first sends them again under the same TSNs and SSNs. The client's SCTP drops the chunks that it has had, and so gets each message once.

// Place is where a reliable message begins.
type Place struct{ TSN, Stream, SSN uint32 }

// After returns the place that follows a message.
func (p Place) After(message []byte) Place {
	fragments := (len(message) + maxFragment - 1) / maxFragment
	return Place{TSN: p.TSN + uint32(fragments), Stream: p.Stream, SSN: (p.SSN + 1) & 0xffff}
}

// Next returns the place that [Association.Send] would give a message.
func (a *Association) Next(label string) Place {
	c := a.newest(label)
	return Place{TSN: a.out.next(), Stream: c.GetStream(), SSN: c.GetNextSsn()}
}

// repeater sends a predecessor's messages, from first until the TSN before end.
type repeater struct {
	sender
	first Place
	end   uint32
	// has is the highest cumulative TSN that the client has reported. It may be beyond the queue, by what the predecessor has sent.
	has uint32
}

// ExpectRepeats holds the leap back until the client has all from one place up to another. Each reliable message in between
// must be given to [Association.Repeat]. It reports false if that is too late, or the summary is older than those messages allow.
func (a *Association) ExpectRepeats(first, end Place) bool {
	if !a.leaping || after(end.TSN, a.out.acked+1) || end.TSN-first.TSN > 2*lead {
		return false
	}
	a.repeats = &repeater{sender: newSender(first.TSN - 1), first: first, end: end.TSN, has: first.TSN - 2}
	// The client answers the FORWARD TSN for this with a SACK, which may show that it lacks nothing.
	a.repeats.add(&chunk{}, abandoned)
	return true
}

// Repeat takes the expected messages in order. The TSNs between them were lossy, and are given up.
func (a *Association) Repeat(at Place, message []byte) {
	if a.repeats == nil {
		return
	}
	for after(at.TSN, a.repeats.next()) {
		a.repeats.add(&chunk{}, abandoned)
	}
	a.repeats.addMessage(at, protocolBinary, 0, message)
	a.repeats.dropWhatItHas(a.repeats.started)
}

// Leaping reports that the client has yet to follow this process from a summary.
func (a *Association) Leaping() bool { return a.leaping }

// takeSack reports whether the client has all.
func (r *repeater) takeSack(now time.Time, sack []byte) (done bool) {
	if len(sack) >= gapsAt && after(be.Uint32(sack), r.has) {
		r.has = be.Uint32(sack)
	}
	if beyond := r.sender.takeSack(now, sack) != nil; beyond {
		r.dropWhatItHas(now)
	}
	return !after(r.end-1, r.has)
}

func (r *repeater) dropWhatItHas(now time.Time) {
	if count := min(int(int32(r.has-r.acked)), len(r.queue)); count > 0 {
		r.advance(now, count, false)
	}
}

// skipped lists the SSN before the first, in case the client lacks the message that opened the channel.
func (r *repeater) skipped() []byte { return words(r.first.Stream<<16 | (r.first.SSN-1)&0xffff) }
