package plane

import (
	"sync/atomic"
	"time"
)

// question is what a round asks of every partition of a room. It is plain data, as a command is.
type question interface{ begin(*partition) answering }

// answering works on an answer, and is run until it reports that there is no more. Other rooms get their turns in between.
type answering func(*answer) (more bool)

// answer is one partition's. Each question fills in its own field, if any.
type answer struct {
	parts [][]byte
	heard time.Duration
}

// round collects the answers. The last partition to give one calls then.
type round struct {
	answers []answer
	left    atomic.Int32
	then    func([]answer)
}

// partitions are those that a started room had at some moment. Any goroutine may ask them.
type partitions []*partition

func (r *Room) partitions() (all partitions) {
	for _, at := range r.placements {
		all = append(all, at.partition)
	}
	return all
}

// ask starts a round. What a partition shared before the question reaches its siblings before anything that then posts.
func (all partitions) ask(q question, then func([]answer)) {
	if len(all) == 0 {
		then(nil)
	}
	r := &round{answers: make([]answer, len(all)), then: then}
	r.left.Store(int32(len(all)))
	for i, part := range all {
		part.post(ask{q, r, i})
	}
}

// ask is the command that brings a question.
type ask struct {
	question question
	round    *round
	place    int
}

func (c ask) apply(part *partition) {
	part.plane.pace.hear(part.clock) // Rounds come in a row, and a drain waits for each.
	part.sendShared()
	unanswered{c, c.question.begin(part)}.apply(part)
}

// unanswered is a partition's note to itself to go on with an answer. It is never sent.
type unanswered struct {
	ask
	step answering
}

func (c unanswered) apply(part *partition) {
	if r := c.round; c.step(&r.answers[c.place]) {
		part.commands = append(part.commands, c)
	} else if r.left.Add(-1) == 0 {
		r.then(r.answers)
	}
}
