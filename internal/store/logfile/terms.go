package logfile

import (
	"fmt"
	"slices"
)

// Position names an entry. Two logs that have the same position are the same up to it.
type Position struct{ Term, Index uint64 }

// FirstTerm is that of the entries with which a log is founded or imported. No leader
// wrote them, so they prove nothing about another log.
const FirstTerm = 1

// Terms is the outline of a log: the term of each entry, and none of the data.
type Terms struct {
	// Starts has the first entry kept of each term.
	Starts []Position
	Last   uint64
}

// First returns the index of the first entry, or 0 if there is none.
func (t Terms) First() uint64 {
	if len(t.Starts) == 0 {
		return 0
	}
	return t.Starts[0].Index
}

// End returns the position of the last entry.
func (t Terms) End() Position { return Position{Term: t.At(t.Last), Index: t.Last} }

// At returns the term of an entry, or 0 if the log lacks it.
func (t Terms) At(index uint64) uint64 {
	if starts := t.Through(index).Starts; len(starts) > 0 && index <= t.Last {
		return starts[len(starts)-1].Term
	}
	return 0
}

// Through leaves out the entries after an index.
func (t Terms) Through(index uint64) Terms {
	n := len(t.Starts)
	for n > 0 && t.Starts[n-1].Index > index {
		n--
	}
	return Terms{Starts: t.Starts[:n:n], Last: min(t.Last, index)}
}

// Common returns the index of the last entry that both logs have, or 0.
func (t Terms) Common(other Terms) uint64 {
	last := t.Last
	for _, own := range slices.Backward(t.Starts) {
		i := slices.IndexFunc(other.Starts, func(p Position) bool { return p.Term == own.Term })
		if i >= 0 && own.Term != FirstTerm {
			end := min(last, other.Last)
			if i+1 < len(other.Starts) {
				end = min(end, other.Starts[i+1].Index-1)
			}
			if end >= max(own.Index, other.Starts[i].Index) {
				return end
			}
		}
		last = own.Index - 1
	}
	return 0
}

// with adds an entry, in place of any from its index on. Like the other methods, it
// leaves t as it is, so that readers may keep it.
func (t Terms) with(p Position) (Terms, error) {
	t = t.Through(p.Index - 1)
	end := t.End()
	if p.Index == 0 || p.Term < max(end.Term, FirstTerm) || len(t.Starts) > 0 && p.Index != t.Last+1 {
		return t, fmt.Errorf("%w: entry %v follows %v", ErrDamaged, p, end)
	}
	t.Last = p.Index
	if p.Term != end.Term {
		t.Starts = append(t.Starts, p)
	}
	return t, nil
}

// from leaves out the entries before an index, if the log has that one.
func (t Terms) from(index uint64) Terms {
	if term := t.At(index); term != 0 {
		t.Starts = append([]Position{{Term: term, Index: index}}, t.Starts[len(t.Through(index).Starts):]...)
	}
	return t
}
