package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"time"
)

const (
	// closeEnough is how far behind a copy may end, for Raft to send the rest.
	closeEnough = 300 * time.Millisecond
	// sourceWait is how long a node looks for a follower to copy from, before it troubles the leader.
	sourceWait = 100 * time.Millisecond
)

// copier builds a replica from a peer's database, and from this node's own where
// that is an earlier state of the same one. Nothing that it receives takes effect
// until it has been verified.
type copier struct {
	data   *dataDir
	peers  *peers
	source string
	// pacedFor is as in imageRequest.
	pacedFor string

	replica replica
	// db describes the replica's database, or is nil while it has none.
	db     *database
	origin origin
}

// takeMembership copies the database of a node that has this one as a member. The old
// log stays until the copy is verified and safe on disk: it may hold the only other
// record of an acknowledged write.
func (m *Member) takeMembership(ctx context.Context, self, source status, own *stored) error {
	m.setPhase(busy)
	c := &copier{data: m.data, peers: m.peers}
	// A quorum without this node committed it as a learner, and so has everything that its old log could prove.
	learner := !source.Seats.votes(self.ID)
	if learner {
		c.pacedFor = self.Name
	}
	source = m.chooseSource(ctx, self, source, learner)
	if source.Disk.lineage != self.Disk.lineage || m.badSources[source.ID] {
		own = nil
	}
	c.source = source.Name

	began := time.Now()
	err := c.build(ctx, self.ID, m.names, own)
	switch {
	case err == nil:
		m.log.Info("copied the database", "from", source.Name, "bytes", c.replica.fetched, "took", time.Since(began).Round(time.Millisecond))
		m.reportCopy(ctx, self, c, learner)
		return m.startEtcd(ctx, c.replica, c.origin)
	case !errors.Is(err, syscall.ENOSPC):
		m.badSources[source.ID] = true
		if isDamage(err) {
			_ = m.peers.scrub(ctx, answerTimeout, source.Name) // It goes on, and mends itself.
		}
	case learner && (self.Disk.Store != 0 || self.Disk.Damaged):
		if unfit := m.peers.scrub(ctx, scrubTimeout, source.Name); unfit != nil {
			m.badSources[source.ID], err = true, errors.Join(err, unfit)
			break
		}
		m.log.Warn("no room for two copies of the store; deleting the old one")
		err = errors.Join(err, m.data.discard())
	}
	return fmt.Errorf("copying from %s: %w", source.Name, err)
}

// reportCopy tells the leader how far the copy goes. If that fails, the leader may only send more than it needs to.
func (m *Member) reportCopy(ctx context.Context, self status, c *copier, learner bool) {
	patience := sourceWait // There may be no leader until this node votes.
	if learner {
		patience = 2 * reconfigureTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	request := membershipRequest{ID: self.ID, Name: self.Name, Address: m.cfg.Peers[self.Name], Has: c.replica.base}
	leads := func(s status) bool { return s.Leading && s.Cluster == c.origin.Cluster && s.Seats.has(self.ID) }
	for again := true; again; again = learner && pause(ctx, pollEvery) {
		if leader, ok := m.survey(ctx, leads).find(leads); ok {
			if _, err := m.peers.ask(ctx, patience, leader.Name, membershipPath, request); err == nil {
				return
			}
		}
	}
}

// chooseSource prefers a node whose copy has not failed before. It also prefers a
// follower, whose link carries far less than the leader's.
func (m *Member) chooseSource(ctx context.Context, self, first status, learner bool) status {
	good := func(s status) bool {
		return s.Seats.has(self.ID) && s.ID != self.ID && !s.Damaged && !m.badSources[s.ID]
	}
	best := func(s status) bool { return good(s) && (!learner || !s.Leading) }
	ctx, cancel := context.WithTimeout(ctx, sourceWait)
	defer cancel()
	for !best(first) {
		v := m.survey(ctx, best)
		if s, ok := v.find(best); ok {
			return s
		}
		if s, ok := v.find(good); ok {
			first = s
		}
		if !pause(ctx, pollEvery/4) {
			break
		}
	}
	return first
}

func (c *copier) build(ctx context.Context, id uint64, holders []string, own *stored) (err error) {
	if c.replica, err = c.data.newReplica(id); err != nil {
		return err
	}
	if err := c.fill(ctx, id, own); err != nil {
		_ = os.RemoveAll(c.replica.dir)
		return err
	}
	return c.data.commit(c.replica, c.origin.lineage, holders)
}

func (c *copier) fill(ctx context.Context, id uint64, own *stored) error {
	if own != nil {
		// The two replicas share the file. It gains only what is committed, so the old one loses nothing.
		if err := os.Link(own.log.dbPath, c.replica.dbPath()); err != nil {
			return err
		}
		c.db = own.db
	}
	// Each round fetches what was written during the last. They end once that is
	// little, or has stopped shrinking.
	for last := time.Duration(0); ; {
		began := time.Now()
		header, err := c.fetch(ctx)
		if err != nil {
			return err
		}
		took := time.Since(began)
		sendsDeltas := header.Revision != 0 && c.db.chain.LastBatch() != 0
		if took < closeEnough || !sendsDeltas || c.pacedFor == "" {
			break
		}
		if last != 0 && took > last*9/10 {
			if took < 10*closeEnough {
				break
			}
			c.pacedFor = "" // At this pace it would never catch up.
		}
		last = took
	}
	return c.replica.prepare(c.data.logger, id, c.origin, nil, nil)
}

func (c *copier) fetch(ctx context.Context) (imageHeader, error) {
	path := c.replica.dbPath()
	body, err := c.peers.image(ctx, c.source, imageRequest{PacedFor: c.pacedFor, Have: c.db.tailOf(path)})
	if err != nil {
		return imageHeader{}, err
	}
	defer body.Close()
	defer func() { c.replica.fetched += body.bytes }()
	image, err := openImage(body)
	if err != nil {
		return imageHeader{}, err
	}
	if c.origin.Cluster != 0 && c.origin != image.origin {
		return imageHeader{}, errors.New("it has moved to another cluster")
	}
	c.origin = image.origin
	if image.Delta && c.db != nil {
		return image.imageHeader, errors.Join(c.data.checkSpace(0), c.db.merge(path, image, c.data.checkSpace))
	}
	return image.imageHeader, c.replace(path, image)
}

func (c *copier) replace(path string, whole *image) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := c.data.checkSpace(whole.Size); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(whole.copyFile(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if c.db, err = verifyPath(path); err != nil {
		return err
	}
	return whole.checkRevision(c.db)
}
