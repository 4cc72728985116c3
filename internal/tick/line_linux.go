package tick

import (
	"time"
	"unique"
)

// The wait of a line's other groups is judged by the first delaySample of them.
const delaySample = 32

// group names some jobs. Those with the zero value are each on their own.
type group = unique.Handle[string]

// line has the jobs of one priority. Its turns go alternately to the oldest job, and to the next group in a round.
// By age alone, a small group would wait for all of a large one. By groups alone, many small groups would
// starve a large one. With both, no job waits over twice as long as in whichever order suits it better.
type line struct {
	// all has every job, oldest first.
	all list
	// round has each group's oldest job, and behind the group's others.
	round  list
	behind map[group]list
	// roundIsNext says whose turn it is.
	roundIsNext bool
	// turns counts those that the line has had since it last gave way.
	turns int
}

// A job is in its line's list of all, and in either the round or its group's list.
const (
	byAge = iota
	byGroup
)

type neighbours struct{ previous, next *job }

// list is of jobs, by one of their two pairs of neighbours.
type list struct {
	first, last *job
	length      int
}

func (l *list) push(j *job, by int) {
	j.neighbours[by] = neighbours{previous: l.last}
	if l.last == nil {
		l.first = j
	} else {
		l.last.neighbours[by].next = j
	}
	l.last, l.length = j, l.length+1
}

func (l *list) remove(j *job, by int) {
	n := j.neighbours[by]
	if n.previous == nil {
		l.first = n.next
	} else {
		n.previous.neighbours[by].next = n.next
	}
	if n.next == nil {
		l.last = n.previous
	} else {
		n.next.neighbours[by].previous = n.previous
	}
	j.neighbours[by], l.length = neighbours{}, l.length-1
}

func (l *line) push(j *job) {
	l.all.push(j, byAge)
	behind, found := l.behind[j.group]
	j.inRound = !found
	if j.inRound {
		l.round.push(j, byGroup)
	} else {
		behind.push(j, byGroup)
	}
	if j.group != (group{}) {
		l.behind[j.group] = behind
	}
}

func (l *line) remove(j *job) {
	l.all.remove(j, byAge)
	behind := l.behind[j.group]
	if !j.inRound {
		behind.remove(j, byGroup)
		l.behind[j.group] = behind
		return
	}
	l.round.remove(j, byGroup)
	next := behind.first
	if next == nil {
		delete(l.behind, j.group)
		return
	}
	behind.remove(next, byGroup)
	l.behind[j.group], next.inRound = behind, true
	l.round.push(next, byGroup)
}

// choose returns the job whose turn it is, of which there must be one.
func (l *line) choose() *job {
	j := l.all.first
	if l.roundIsNext {
		j = l.round.first
	}
	l.roundIsNext = !l.roundIsNext
	return j
}

// waits returns the waits of a [Backlog].
func (l *line) waits(now time.Time) (longest, general time.Duration) {
	oldest := l.all.first
	if oldest == nil {
		return 0, 0
	}
	longest = now.Sub(oldest.since)
	if ofOneGroup := 2*l.behind[oldest.group].length >= l.all.length; !ofOneGroup {
		return longest, longest
	}
	for j, n := l.round.first, 0; j != nil && n < delaySample; j, n = j.neighbours[byGroup].next, n+1 {
		if j != oldest {
			general = max(general, now.Sub(j.since))
		}
	}
	return longest, general
}
