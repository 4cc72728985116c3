package media_test

import (
	"math"
	"runtime"
	"testing"
	"time"

	"github.com/pion/rtp"

	"github.com/lanternwork/lantern/internal/media/forward"
)

// rehearsal is a meeting in which everybody talks, films and watches the others.
type rehearsal struct {
	*studio
	voices, cameras []*feed
	frame           int
}

func newRehearsal(t testing.TB, people int) *rehearsal {
	r := &rehearsal{studio: newStudio(t)}
	for range people {
		g := r.join(0)
		r.voices, r.cameras = append(r.voices, g.publish(microphone)), append(r.cameras, g.publish(vp8Camera))
	}
	for i, g := range r.guests {
		for slot := range min(videoSlots, people-1) {
			g.watch(uint32(slot), r.cameras[(i+1+slot)%people])
		}
	}
	return r
}

// prepare makes a second of the meeting, and returns a function that plays it to the forwarder.
func (r *rehearsal) prepare() (play func()) {
	const frames, packets = 50, 3
	r.checkpoint()
	var datagrams [frames][][]byte
	for n := range datagrams {
		at := uint32(r.frame + n)
		for i := range r.guests {
			datagrams[n] = append(datagrams[n], r.voices[i].sound(960*at, loud))
			for p := range packets {
				header := rtp.Header{Timestamp: 1800 * at, Marker: p == packets-1}
				datagrams[n] = append(datagrams[n], r.cameras[i].next(header, vp8Packet(p == 0, n == 0, uint16(at), 0, 1000)))
			}
		}
	}
	r.frame += frames
	return func() {
		r.deaf = true
		for _, frame := range datagrams {
			for i, datagram := range frame {
				r.guests[i/(1+packets)].member.Receive(datagram, r.now)
			}
			r.now += 20 * ms
			r.room.Tick(r.now)
		}
		r.deaf = false
	}
}

func TestForwardingAllocatesNothing(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r := newRehearsal(t, 4)
	for range 6 {
		r.prepare()() // Caches grow to their size.
	}
	play, sent := r.prepare(), r.sent
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	play()
	runtime.ReadMemStats(&after)
	if allocations := after.Mallocs - before.Mallocs; allocations > 0 || r.sent-sent < 2000 {
		t.Errorf("%d allocations for %d datagrams", allocations, r.sent-sent)
	}
}

// BenchmarkForward is the forwarder's own time for each datagram sent, in a meeting of two.
// There the work on arrival has its largest share. It reports the quickest second, which a busy machine affects least.
func BenchmarkForward(b *testing.B) {
	least := math.Inf(1)
	for b.Loop() {
		r := newRehearsal(b, 2)
		for second := range 20 {
			play, before := r.prepare(), r.sent
			began := time.Now()
			play()
			if second >= 3 {
				least = min(least, float64(time.Since(began))/float64(r.sent-before))
			}
		}
	}
	b.ReportMetric(least, "ns/op")
}

// Bug 4644. A successor waits for all its new rooms' cameras at once.
func TestSlotsAreSeldomGoneThroughForACameraThatHasYetToSend(t *testing.T) {
	s := newStudio(t)
	camera := s.join(0).publish(vp8Camera)
	s.join(0).watch(0, camera)
	looks := 0
	for range 100 {
		s.now += forward.TickInterval
		s.room.Service(s.now)
		if s.room.Pending() {
			looks++
		}
		s.room.Flush(s.now)
	}
	if looks > 20 {
		t.Errorf("its viewers were gone through %d times in a second", looks)
	}
}
