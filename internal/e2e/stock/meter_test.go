//go:build faults

package stock

import (
	"sync"
	"time"
)

// arrival is a frame. Its number rises by one, in 16 bits, unless something was lost or a worker has crashed.
type arrival struct {
	at        time.Time
	number    uint16
	timestamp int64
}

// meter records the frames of streams, by name.
type meter struct {
	expected []string

	mu      sync.Mutex
	streams map[string][]arrival
}

// expect adds a participant's streams to those that must flow.
func (m *meter) expect(name string) {
	m.expected = append(m.expected, sound(name), picture(name))
}

func sound(name string) string   { return name + "'s sound" }
func picture(name string) string { return name + "'s picture" }

func (m *meter) note(stream string, at time.Time, number uint16) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streams[stream] = append(m.streams[stream], arrival{at: at, number: number})
}

// span is how a stream has fared since some time.
type span struct {
	frames, lost int
	longestGap   time.Duration
}

func (m *meter) since(stream string, from time.Time) (s span) {
	m.mu.Lock()
	defer m.mu.Unlock()
	frames := m.streams[stream]
	for i := len(frames) - 1; i > 0 && frames[i].at.After(from); i-- {
		s.frames++
		s.lost += int(int16(frames[i].number-frames[i-1].number)) - 1
		s.longestGap = max(s.longestGap, frames[i].at.Sub(frames[i-1].at))
	}
	return s
}

// noteTimed is note for a stream whose frames have only timestamps, some ticks apart.
func (m *meter) noteTimed(stream string, at time.Time, timestamp, ticks int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	frames, next := m.streams[stream], arrival{at: at, timestamp: timestamp}
	if len(frames) > 0 {
		last := frames[len(frames)-1]
		next.number = last.number + uint16((timestamp-last.timestamp+ticks/2)/ticks)
	}
	m.streams[stream] = append(frames, next)
}
