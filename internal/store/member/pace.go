package member

import (
	"cmp"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
)

// A commit needs the leader's disk and only the fastest of the others, so a slow
// disk costs nothing on a follower and delays every room on a leader. Each node
// times its own in the same way, and the leader compares.
const (
	probeFile  = "probe"
	probeEvery = 150 * time.Millisecond
	// The median of this many probes ignores a stall that is over within a second.
	probesKept = 15
	// probeLasts keeps a disk that has just got stuck from passing for a fast one.
	probeLasts = time.Second

	// A leader gives way to nodes whose disks are this much faster, both ways.
	clearFactor = 4
	clearMargin = 10 * time.Millisecond
	// A new term costs every room a pause. So a delay below severeDelay, which a busy
	// machine shows now and then, must last for mildFor.
	severeDelay = 50 * time.Millisecond
	mildFor     = time.Minute

	// It may be the lead itself that slows a node. So one that has given way is
	// slower to do so again, until it has not for twice the longest wait.
	minGiveWayWait = 10 * time.Second
	maxGiveWayWait = 10 * time.Minute
)

// timeDisk keeps the status's DiskDelay up to date until etcd stops.
func (m *Member) timeDisk(etcd *etcdserver.EtcdServer) {
	var recent []time.Duration
	for due := time.NewTimer(probeEvery); ; {
		select {
		case <-due.C:
			due.Reset(rand.N(2 * probeEvery)) // A fixed period could keep in step with the flushes.
		case <-etcd.StoppingNotify():
			return
		}
		began := time.Now()
		if probeDisk(etcd, m.cfg.Data) != nil {
			continue // etcd finds out for itself.
		}
		if recent = append(recent, time.Since(began)); len(recent) == probesKept {
			m.mu.Lock()
			m.self.DiskDelay, m.probed = slices.Sorted(slices.Values(recent))[probesKept/2], time.Now()
			m.mu.Unlock()
			recent = recent[1:]
		}
	}
}

// probeDisk waits for what a commit does: a sync, and any flush of the database.
func probeDisk(etcd *etcdserver.EtcdServer, dir string) error {
	database := etcd.Backend().BatchTx()
	database.LockOutsideApply()
	database.Unlock()

	file, err := os.OpenFile(filepath.Join(dir, probeFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.Write([]byte{0})
	return cmp.Or(err, fileutil.Fdatasync(file))
}

// reluctance spaces out one node's handovers for a slow disk.
type reluctance struct {
	last time.Time
	wait time.Duration
	// slowSince is when this node became clearly the slower, or zero.
	slowSince time.Time
}

// fasterHeir returns the node that a leader should give way to now, if any. There
// is one only if a quorum of the others is clearly faster, since the heir needs that.
func (r *reluctance) fasterHeir(now time.Time, self status, v view) (heir status, ok bool) {
	var faster []status
	for _, s := range v {
		if self.mayLeaveTo(s) && s.DiskDelay > 0 && self.DiskDelay >= max(clearFactor*s.DiskDelay, s.DiskDelay+clearMargin) {
			faster = append(faster, s)
		}
	}
	if len(faster) < majority(len(self.Peers)) {
		r.slowSince = time.Time{}
		return status{}, false
	}
	if r.slowSince.IsZero() {
		r.slowSince = now
	}
	if now.Sub(r.last) < r.wait || self.DiskDelay < severeDelay && now.Sub(r.slowSince) < mildFor {
		return status{}, false
	}
	if now.Sub(r.last) > 2*maxGiveWayWait {
		r.wait = 0
	}
	r.slowSince = time.Time{}
	r.last, r.wait = now, min(max(2*r.wait, minGiveWayWait), maxGiveWayWait)
	return slices.MinFunc(faster, func(a, b status) int { return cmp.Compare(a.DiskDelay, b.DiskDelay) }), true
}

// giveWay runs on the leader, after each survey.
func (m *Member) giveWay(ctx context.Context, self status, v view) {
	if heir, ok := m.reluctance.fasterHeir(time.Now(), self, v); ok {
		m.log.Warn("this leader's disk is slow, so it hands over", "delay", self.DiskDelay, "to", heir.Name, "its_delay", heir.DiskDelay)
		ctx, cancel := context.WithTimeout(ctx, handOverTimeout)
		defer cancel()
		_ = m.Server().MoveLeader(ctx, self.ID, heir.ID) // It is tried again.
	}
}
