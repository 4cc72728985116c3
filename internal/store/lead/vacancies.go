package lead

import (
	"strings"
	"time"
)

const (
	// An owner repeats a vacancy several times within vacancyLasts.
	vacancyLasts = time.Second
	// vacanciesAtOnce is small, so that the recordings of a recorder that has died are spread over the others.
	vacanciesAtOnce = 4
	// searchedAtOnce bounds the work of one search among other keys' rooms. The next goes on from there.
	searchedAtOnce = 256
)

// vacancies passes word from owners to recorders, or to the servers of one agent, of the rooms that have work for them.
// It is only a hint, so it is not committed, and each mention is handed to one asker.
type vacancies struct {
	// queue has each key of heard once, oldest first.
	queue []string
	heard map[string]time.Time
}

func (v *vacancies) note(now time.Time, room string) {
	if v.heard == nil {
		v.heard = map[string]time.Time{}
	}
	v.turn(now)
	v.push(room, now)
}

// turn reports whether any room is left. With nobody to take them, the rooms go round, so that those which are no longer mentioned drop out.
func (v *vacancies) turn(now time.Time) bool {
	oldest, heard, found := v.pop(now)
	if found {
		v.push(oldest, heard)
	}
	return found
}

func (v *vacancies) push(room string, heard time.Time) {
	if _, queued := v.heard[room]; !queued {
		v.queue = append(v.queue, room)
	}
	v.heard[room] = heard
}

// pop removes and returns the oldest room that has been mentioned lately.
func (v *vacancies) pop(now time.Time) (room string, heard time.Time, found bool) {
	for len(v.queue) > 0 && !found {
		room, v.queue = v.queue[0], v.queue[1:]
		heard = v.heard[room]
		delete(v.heard, room)
		found = now.Sub(heard) < vacancyLasts
	}
	return room, heard, found
}

// take hands out some of the rooms whose names have a prefix.
func (v *vacancies) take(now time.Time, prefix string) (rooms []string) {
	for left := min(len(v.queue), searchedAtOnce); left > 0 && len(rooms) < vacanciesAtOnce; left-- {
		switch room, heard, found := v.pop(now); {
		case !found:
		case strings.HasPrefix(room, prefix):
			rooms = append(rooms, room)
		default:
			v.push(room, heard)
		}
	}
	return rooms
}
