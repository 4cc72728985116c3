package crowd

import (
	"time"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/client"
)

const (
	// In a silence an Opus encoder describes the noise in one frame of noiseEvery. The others are record.Silence.
	noiseEvery = 20
	noiseLevel = 70
)

// turns has a microphone with DTX talk and rest by turns.
type turns struct {
	resting bool
	ends    record.Time
	frames  int
}

// rests reports whether the talker is silent now. If so, it has written what her encoder makes of that.
// A rest may outlast the 2 s after which the worker stops forwarding noise.
func (d *device) rests(now record.Time) bool {
	t := &d.turns
	if now >= t.ends {
		t.resting, t.ends, t.frames = !t.resting, now+between(d.random, 300*time.Millisecond, 3*time.Second), 0
		kind := record.VoiceResumed
		if t.resting {
			kind = record.CaptureStopped
		}
		d.person.tap.note(kind, uint32(d.source), nil)
	}
	if !t.resting {
		return false
	}
	t.frames++
	sample := client.Sample{Data: []byte(record.Silence), Time: now, Level: noiseLevel}
	if t.frames%noiseEvery == 0 {
		d.layers[0].number++
		stamp := record.Stamp{Person: uint32(d.person.tap.person.Number), Number: d.layers[0].number, Captured: now}
		sample.Data = stamp.Frame(d.size(stamp))
	}
	_ = d.track.Write(sample) // Nobody is owed it.
	return true
}
