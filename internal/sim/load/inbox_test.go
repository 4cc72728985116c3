package load

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

func TestOnlyRoutineMediaWaitsInAnInbox(t *testing.T) {
	rtp := func(ssrc, epoch uint32, sequence uint16) []byte {
		d := binary.BigEndian.AppendUint16([]byte{0x92, 96}, sequence)
		d = binary.BigEndian.AppendUint32(append(d, 0, 0, 0, 0), ssrc)
		return append(binary.BigEndian.AppendUint32(d, epoch), make([]byte, 20)...)
	}
	for name, c := range map[string]struct {
		third []byte
		// want is when each of the three is handed over.
		want []time.Duration
	}{
		"the next packet":       {rtp(1, 1, 0), []time.Duration{10 * ms, 52 * ms, 52 * ms}},
		"a packet after a loss": {rtp(1, 1, 1), []time.Duration{10 * ms, 30 * ms, 30 * ms}},
		"a new owner's packet":  {rtp(1, 2, 0), []time.Duration{10 * ms, 30 * ms, 30 * ms}},
		"a new stream":          {rtp(2, 1, 0), []time.Duration{10 * ms, 30 * ms, 30 * ms}},
		"RTCP":                  {append([]byte{0x82, 200}, rtp(1, 1, 0)[2:]...), []time.Duration{10 * ms, 30 * ms, 30 * ms}},
		"STUN":                  {make([]byte, 40), []time.Duration{10 * ms, 30 * ms, 30 * ms}},
	} {
		var now time.Duration
		var handed, dated []time.Duration
		in, alarms := &inbox{readDelay: 32 * ms}, &timers{}
		in.alarm = &timer{timers: alarms, f: func() {
			in.catchUp(now, func(_ []byte, p passage) {
				handed, dated = append(handed, now), append(dated, p.lands)
			})
		}}
		landings := []time.Duration{10 * ms, 20 * ms, 30 * ms}
		for i, d := range [][]byte{rtp(1, 1, 65534), rtp(1, 1, 65535), c.third} {
			in.put(d, passage{lands: landings[i]})
		}
		for ; now < 100*ms; now += ms {
			for _, alarm := range alarms.appendDue(nil, now) {
				alarm()
			}
		}
		if !slices.Equal(handed, c.want) || !slices.Equal(dated, landings) {
			t.Errorf("with %s they were handed over at %v and dated %v, want %v and %v", name, handed, dated, c.want, landings)
		}
	}
}
