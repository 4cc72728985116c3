package forward

import "time"

const (
	// A silence of under leastLapse freezes no picture for long enough to be reported.
	leastLapse = 150 * time.Millisecond
	// lapseMemory is how long a lapse must stay for the owner, who reads each Quality every two seconds.
	lapseMemory = 2500 * time.Millisecond
)

// Lapse is the longest recent time in which something that was due did not come.
type Lapse struct{ From, To time.Duration }

// note takes a silence that has just ended.
func (l *Lapse) note(length, now time.Duration) {
	if length >= leastLapse && (now-l.To > lapseMemory || length > l.To-l.From) {
		*l = Lapse{now - length, now}
	}
}

// noteArrival comes before a video track takes a new packet.
func (t *track) noteArrival(now time.Duration) {
	if now-t.heard >= leastLapse && t.heard != 0 && t.publisher != nil && !t.screen() {
		t.publisher.quality.CameraSilent.note(now-t.heard, now)
	}
}

// deaf reports that transport-wide feedback is overdue. It may be as much as 250 ms apart on a good link.
func (d *departure) deaf() bool { return d.fedBack != 0 && d.unacknowledged >= feedbackSpacing }

func (m *Member) noteFeedback(now time.Duration) {
	d := &m.departure
	if d.deaf() {
		m.quality.Unacknowledged.note(now-d.fedBack, now)
	}
	d.fedBack, d.unacknowledged, d.confirmed = now, 0, d.expected
}

// LastQuality is Quality for a member whose transport has ended. What it was sent in a last long silence counts as missed.
func (m *Member) LastQuality(now time.Duration) Quality {
	q := m.Quality()
	if d := &m.departure; d.deaf() {
		unconfirmed := d.expected - d.confirmed
		q.Reported, q.Missed, q.Unacknowledged = q.Reported+unconfirmed, q.Missed+unconfirmed, Lapse{d.fedBack, now}
	}
	return q
}

// NoteStall records that the worker has just stood still, so that no client is blamed for the silence.
func (r *Room) NoteStall(now time.Duration) {
	for _, m := range r.members {
		m.quality.WorkerStalled = now
	}
}
