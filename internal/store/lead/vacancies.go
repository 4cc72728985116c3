package lead

import "time"

const (
	// An owner repeats a vacancy several times within vacancyLasts.
	vacancyLasts = time.Second
	// vacanciesAtOnce is small, so that the recordings of a recorder that has died are spread over the others.
	vacanciesAtOnce = 4
)

// vacancies passes word from owners to recorders of the rooms whose recordings have no recorder.
// It is only a hint, so it is not committed, and each mention is handed to one recorder.
type vacancies struct {
	// queue has each key of heard once, oldest first.
	queue []string
	heard map[string]time.Time
}

func (v *vacancies) note(now time.Time, room string) {
	if v.heard == nil {
		v.heard = map[string]time.Time{}
	}
	// With no recorder to take them, the rooms go round, so that those which are no longer mentioned drop out.
	if oldest, heard, found := v.pop(now); found {
		v.push(oldest, heard)
	}
	v.push(room, now)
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

func (v *vacancies) take(now time.Time) (rooms []string) {
	for range vacanciesAtOnce {
		if room, _, found := v.pop(now); found {
			rooms = append(rooms, room)
		}
	}
	return rooms
}
