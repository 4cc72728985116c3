package plane

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lanternwork/lantern/internal/udp"
)

// machine runs the meetings of a slowLoop on several loops at once, each on its own goroutine and
// in virtual time. A loop can send 25,000 datagrams a second. Its clients check the order of every stream.
type machine struct {
	t *testing.T
	// mu guards the clients, and the kernel between them and the plane. The test holds it, except while it lets time pass.
	mu sync.Mutex
	*slowLoop
	// stoppedUntil is when each loop gets its core back.
	stoppedUntil []time.Duration
	// silent says that the clients have gone.
	silent  bool
	streams map[stream]*streamState
	// Since play began: the longest that a stream went without a packet, the packets sent, and the most steps shed.
	longestGap  time.Duration
	sent, steps int
}

type stream struct {
	port uint16
	ssrc uint32
}

type streamState struct {
	sequence uint16
	at       time.Duration
}

// onMachine runs a test on a machine with some cores. No two of them act in the same nanosecond,
// so the test has one outcome, whatever Go's scheduler does.
func onMachine(t *testing.T, cores int, test func(*machine)) { runMachine(t, cores, false, test) }

// onRacingMachine leaves the order of the cores to Go's scheduler. It is for what must hold in every order.
func onRacingMachine(t *testing.T, cores int, test func(*machine)) { runMachine(t, cores, true, test) }

func runMachine(t *testing.T, cores int, racing bool, test func(*machine)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		m := &machine{t: t, slowLoop: &slowLoop{now: time.Hour, byPort: []*meeting{nil}, buffers: 4 * cores}, streams: map[stream]*streamState{}}
		m.plane, m.stoppedUntil = New(func() time.Duration { return time.Hour + time.Since(start) }, nil, testKeys{}), make([]time.Duration, cores)
		m.plane.Serve(nil, &core{machine: m})
		for number := range cores {
			c := &core{machine: m, number: number, racing: racing}
			m.plane.AddLoop(c).rest = c.spend
		}
		ctx, stop := context.WithCancel(t.Context())
		var loops sync.WaitGroup
		defer loops.Wait()
		defer stop()
		for _, l := range m.plane.loops {
			loops.Go(func() { l.rest(0); l.run(ctx) })
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		test(m)
	})
}

func (m *machine) open(count, viewers, packets int) []*meeting {
	m.now = m.plane.now()
	return m.slowLoop.open(count, viewers, packets, false)
}

// play is the clients' and the owners' part for a while.
func (m *machine) play(length time.Duration) {
	m.resetCounts()
	m.longestGap, m.sent, m.steps = 0, 0, 0
	for end := m.plane.now() + length; m.plane.now() < end; {
		m.now = m.plane.now()
		if !m.silent {
			m.act()
		}
		for _, meeting := range m.meetings {
			for _, at := range meeting.placements {
				m.steps = max(m.steps, int(at.partition.steps.Load()))
			}
		}
		m.mu.Unlock()
		time.Sleep(ms)
		m.mu.Lock()
	}
}

// steal takes some cores away for a while.
func (m *machine) steal(length time.Duration, cores ...int) {
	for _, core := range cores {
		m.stoppedUntil[core] = m.plane.now() + length
	}
}

// core is a loop's socket, and the time that it takes.
type core struct {
	*machine
	number int
	racing bool
	buffer [udp.MaxDatagram]byte
	queued []heldDatagram
}

// sleep ends in one of the core's own nanoseconds. Each eighth is, and the test has those that end a microsecond.
func (c *core) sleep(d time.Duration) {
	d = max(d, 0)
	if !c.racing {
		d += (time.Duration(1+c.number) - c.plane.now() - d) & 7
	}
	time.Sleep(d)
}

func (c *core) spend(d time.Duration) {
	c.sleep(d)
	c.mu.Lock()
	stopped := c.stoppedUntil[c.number] - c.plane.now()
	c.mu.Unlock()
	c.sleep(stopped)
}

func (c *core) Receive() []udp.Datagram {
	c.mu.Lock()
	batch := c.stubSocket.Receive()
	c.mu.Unlock()
	time.Sleep(time.Duration(len(batch)) * receiveTime)
	return batch
}

func (c *core) DiscardInput() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.input = nil
}

func (c *core) TakeOverflows() uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.slowLoop.TakeOverflows()
}

func (c *core) Buffer() []byte { return c.buffer[:0] }
func (c *core) DiscardOutput() { c.queued = nil }

func (c *core) Queue(to udp.Path, datagram []byte) {
	c.queued = append(c.queued, heldDatagram{to, bytes.Clone(datagram)})
	if len(c.queued)%8 == 0 {
		c.spend(8 * sendTime)
	}
}

func (c *core) Flush() {
	c.mu.Lock()
	for _, d := range c.queued {
		c.arrive(d.to, d.data)
	}
	c.mu.Unlock()
	c.spend(time.Duration(len(c.queued)%8) * sendTime)
	c.queued = c.queued[:0]
}

func (m *machine) arrive(to udp.Path, datagram []byte) {
	if kind := datagram[1] & 0x7f; kind != vp8Type && kind != opusType {
		return
	}
	m.now = m.plane.now()
	m.sent++
	m.countUsable(to, datagram)
	id, sequence := stream{to.Remote.Port(), binary.BigEndian.Uint32(datagram[8:])}, binary.BigEndian.Uint16(datagram[2:])
	if last := m.streams[id]; last != nil {
		m.longestGap = max(m.longestGap, m.now-last.at)
		if int16(sequence-last.sequence) <= 0 && !m.t.Failed() {
			m.t.Errorf("packet %d of %v came after %d", sequence, id, last.sequence)
		}
	}
	m.streams[id] = &streamState{sequence, m.now}
}

// Rooms were once tied to loops by their heads, which put all of these on one.
func TestCamerasThatComeOnLateAreServedByAllCores(t *testing.T) {
	onMachine(t, 4, func(m *machine) {
		all := m.open(30, 7, 1)
		m.play(time.Second)
		for _, meeting := range all {
			meeting.packets = 12
		}
		m.play(3 * time.Second)
		expect(m.t, "everybody", all, 0.99, 0.99, 0.99)
		if m.steps > 0 || m.longestGap > 3*frameTime {
			m.t.Errorf("%d steps were shed, and the longest gap was %v", m.steps, m.longestGap)
		}
		// 30 rooms send 25 x 14 packets a second to 7 viewers each.
		const busy = 30 * 25 * 14 * (7*sendTime + receiveTime) / 4
		if got := m.plane.Load().Busy; (time.Duration(got*float32(time.Second)) - busy).Abs() > 30*ms {
			m.t.Errorf("the load is %.2f, want %.2f", got, busy.Seconds())
		}
		// A count in the middle of a frame has packets whose copies have yet to be sent.
		m.silent = true
		m.play(3 * surveyInterval)
		if got := all[0].Traffic(); got.ReceivedPackets != 1125 || got.SentPackets/got.ReceivedPackets != 7 {
			m.t.Errorf("a room that was sent 1,125 packets for 7 viewers counts %+v", got)
		}
	})
}

func TestALargeRoomIsServedByAllCores(t *testing.T) {
	onMachine(t, 4, func(m *machine) {
		room := m.open(1, 400, 5)
		m.play(3 * time.Second)
		expect(m.t, "everybody", room, 0.98, 0.98, 0.98)
		if m.steps > 0 {
			m.t.Errorf("%d steps were shed", m.steps)
		}
	})
}

// The machine is 70% busy, and stands still for 5% of the time. A gap also has the time between two frames, and a round of the queue.
func TestAGapLastsAboutAsLongAsItsStall(t *testing.T) {
	onMachine(t, 2, func(m *machine) {
		m.open(16, 7, 10)
		m.play(time.Second)
		random := rand.New(rand.NewPCG(1, 2))
		for range 8 {
			stall := time.Duration(20+random.IntN(180)) * ms
			m.steal(stall, 0, 1)
			m.play(stall + time.Duration(random.IntN(38))*stall + 3*frameTime)
			if m.steps > 0 || m.longestGap > stall+4*frameTime {
				m.t.Errorf("after a stall of %v, %d steps were shed, and the longest gap was %v", stall, m.steps, m.longestGap)
			}
		}
	})
}

func TestAStolenCoreHoldsUpOnlyTheRoomsThatItWasServing(t *testing.T) {
	onMachine(t, 4, func(m *machine) {
		m.open(30, 7, 8)
		m.play(time.Second)
		for core := range 4 {
			m.play(200 * ms)
			usual := m.sent
			m.steal(200*ms, core)
			m.play(200 * ms)
			if m.sent < usual*8/10 {
				m.t.Errorf("without core %d, %d packets were sent of %d", core, m.sent, usual)
			}
			m.play(200 * ms)
		}
	})
}

func TestVideoIsBackWithinASecondOfThereBeingRoom(t *testing.T) {
	onMachine(t, 2, func(m *machine) {
		staying, leaving := m.open(12, 7, 10), m.open(24, 7, 10)
		m.play(8 * time.Second)
		if m.plane.Load().Busy < 1 || staying[0].usable[smallTile] > 7*staying[0].frames/2 {
			m.t.Fatalf("one and a half times the machine's capacity shed %d steps", m.steps)
		}
		for _, meeting := range leaving {
			meeting.Close()
		}
		m.meetings = staying
		m.play(time.Second)
		m.play(2 * time.Second)
		expect(m.t, "those who stayed", staying, 0.98, 0.98, 0.98)
	})
}

// What waits in the socket, in inboxes and in loops' output is all from before the stall.
func TestNoCoreSendsAfterAStallUntilItHearsFromAClient(t *testing.T) {
	onRacingMachine(t, 3, func(m *machine) {
		m.open(30, 7, 12)
		m.viewersReport = true
		for range 10 {
			m.silent = false
			m.play(143 * ms)
			if m.sent == 0 {
				m.t.Fatal("clients that are heard from are sent nothing")
			}
			m.steal(StallTimeout+20*ms, 0, 1, 2)
			m.play(50 * ms)
			m.silent = true
			m.play(time.Second)
			if m.sent > 0 {
				m.t.Fatalf("%d packets were sent", m.sent)
			}
			for _, meeting := range m.meetings {
				meeting.due += time.Second
			}
		}
	})
}
