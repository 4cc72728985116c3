package worker

import (
	"time"

	"github.com/lanternwork/lantern/internal/media/plane"
	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/internal/usage"
	"github.com/lanternwork/lantern/internal/worker/owner"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Somebody who watches a page of HD video takes heavyBits a second, and a core forwards to heavyPerCore of them.
const heavyBits, heavyPerCore = 4e6, 200

// heavyCapacity is how many such people a worker could carry. A bandwidth of 0 is no limit.
func heavyCapacity(loops int, cores, bandwidth float64) uint32 {
	people := heavyPerCore * min(float64(loops), cores)
	if bandwidth > 0 {
		people = min(people, bandwidth/heavyBits)
	}
	return uint32(max(people, 1))
}

// loadMeter finds the resource that the worker is shortest of. The loops' share of
// their time is not enough: they may be more than the cores, and do not do all the work.
type loadMeter struct {
	// calls is the part of the CPU that does not go on joins.
	cpu, calls, bandwidth usage.Meter
	cpuSeconds            func() float64
	handshakes            func() int64
	// cores is how many forward media.
	cores float64
	// These are the shares that calls took at the last reading.
	cpuLoad, bandwidthLoad float32
	// totals has each owner's traffic as of reportedAt, and worked the loops' time.
	totals             map[*owner.Owner]plane.RoomTraffic
	reportedAt, worked time.Duration
}

// read returns the worker's load. Handshakes are soon over, so they are left out of
// the rooms' costs, or a rush would have a fleet refuse people whom it has space for.
func (m *loadMeter) read(now time.Time, load plane.Load) float32 {
	forCalls := func() float64 {
		return m.cpuSeconds() - float64(m.handshakes())*joinTime.Seconds() - load.Stray.Seconds()
	}
	bits := func() float64 { return 8 * float64(max(load.SentBytes, load.ReceivedBytes)) }
	m.cpuLoad, m.bandwidthLoad = max(load.Busy, m.calls.Share(now, forCalls)), m.bandwidth.Share(now, bits)
	return max(m.cpuLoad, m.bandwidthLoad, m.cpu.Share(now, m.cpuSeconds))
}

// report tells each shard what its rooms cost, if that is due.
func (m *loadMeter) report(w *Worker) {
	elapsed := w.Now() - m.reportedAt
	if elapsed < placement.ReportEvery {
		return
	}
	last, workedBefore, work := m.totals, m.worked, map[string]roomWork{}
	m.totals, m.worked, m.reportedAt = w.traffic(), w.Plane.Load().Worked, m.reportedAt+elapsed
	shards := map[string]int{}
	for o, total := range m.totals {
		shards[o.Room()] = o.Shard()
		room := work[o.Room()].plus(last[o], total)
		room.absent += o.Absent()
		work[o.Room()] = room
	}
	reports := map[int]*clusterpb.LoadReport{}
	var traffic float32
	for _, room := range m.divide(work, m.worked-workedBefore, elapsed) {
		traffic += room.GetTraffic()
		shard := shards[room.GetRoom()]
		if reports[shard] == nil {
			reports[shard] = &clusterpb.LoadReport{Load: max(m.cpuLoad, m.bandwidthLoad)}
		}
		reports[shard].Rooms = append(reports[shard].Rooms, room)
	}
	for shard, report := range reports {
		report.Traffic = traffic
		w.Store.Send(shard, &clusterpb.ToStore{Kind: &clusterpb.ToStore_LoadReport{LoadReport: report}})
	}
}

func (w *Worker) traffic() map[*owner.Owner]plane.RoomTraffic {
	w.mu.Lock()
	defer w.mu.Unlock()
	totals := make(map[*owner.Owner]plane.RoomTraffic, len(w.owners))
	for _, owners := range w.owners {
		for _, o := range owners {
			totals[o] = o.Traffic()
		}
	}
	return totals
}

// roomWork is a room's traffic between two reports.
type roomWork struct {
	packets, sentBytes, receivedBytes float32
	receiverTime                      time.Duration
	absent                            uint32
}

// A packet that is received takes receivedWeight of the CPU time of one that is sent. Counted so, a busy core forwards packetsPerCore a second.
const receivedWeight, packetsPerCore = 0.6, 135_000

func (r roomWork) plus(before, after plane.RoomTraffic) roomWork {
	r.packets += float32(after.SentPackets-before.SentPackets) + receivedWeight*float32(after.ReceivedPackets-before.ReceivedPackets)
	r.sentBytes += float32(after.SentBytes - before.SentBytes)
	r.receivedBytes += float32(after.ReceivedBytes - before.ReceivedBytes)
	r.receiverTime += after.ReceiverTime - before.ReceiverTime
	return r
}

// divide shares out the CPU's load by the rooms' packets, and the network's by their bytes. Each room has the greater of its two parts.
func (m *loadMeter) divide(rooms map[string]roomWork, worked, elapsed time.Duration) (loads []*clusterpb.RoomLoad) {
	var packets, bytes float32
	for _, r := range rooms {
		packets, bytes = packets+r.packets, bytes+max(r.sentBytes, r.receivedBytes)
	}
	// Packets get no dearer as a worker fills, so on a fast machine the loops' own time is the better guide.
	packetTime := min(1.0/packetsPerCore, max(worked, 0).Seconds()/float64(packets))
	for name, r := range rooms {
		if r.packets > 0 {
			load := max(m.cpuLoad*r.packets/packets, m.bandwidthLoad*max(r.sentBytes, r.receivedBytes)/bytes)
			seconds := float64(r.packets) * packetTime / m.cores
			if m.bandwidth.Limit > 0 {
				seconds = max(seconds, 8*float64(max(r.sentBytes, r.receivedBytes))/m.bandwidth.Limit)
			}
			loads = append(loads, &clusterpb.RoomLoad{
				Room: name, Load: load, Traffic: float32(seconds / elapsed.Seconds()), BytesPerSecond: uint64(float64(r.sentBytes) / elapsed.Seconds()),
				Receivers: float32(r.receiverTime.Seconds() / elapsed.Seconds()), Absent: r.absent,
			})
		}
	}
	return loads
}
