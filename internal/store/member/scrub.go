package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

const (
	// scrubEvery can be long: whatever reads a copy verifies it, so this only keeps
	// damage from lying unnoticed until a second disk fails too.
	scrubEvery   = 10 * time.Minute
	scrubTimeout = 2 * time.Minute
	// maxSnapshotMessage is far above a list of members.
	maxSnapshotMessage = 1 << 20
)

var errMustHeal = errors.New("this node's copy is damaged")

// ReportDamage says that this node's copy is not what was written. The node keeps
// its vote, which rests on Raft's log in memory, for as long as the others need it.
// Then Done is closed, and the next Start replaces the copy.
func (m *Member) ReportDamage(err error) {
	m.mu.Lock()
	known := m.self.Damaged
	m.self.Damaged = true
	m.mu.Unlock()
	if !known {
		damageFound.WithLabelValues().Inc()
		m.log.Error("this node's copy of the store is damaged; it will take a peer's", "err", err)
	}
}

// scrub verifies a running node's files.
func (m *Member) scrub(r *run) error {
	m.scrubbing.Lock()
	defer m.scrubbing.Unlock()
	if m.status().Damaged {
		return errMustHeal
	}
	_, err := m.data.readStamp()
	err = errors.Join(err, r.withDatabase(func(db frozen) error {
		_, err := verify(db.file)
		return err
	}))
	if isDamage(err) {
		m.ReportDamage(err)
	}
	return err
}

func (m *Member) scrubNowAndThen(r *run) {
	for {
		select {
		case <-time.After(scrubEvery/2 + rand.N(scrubEvery)):
			_ = m.scrub(r) // It has reported any damage.
		case <-r.etcd.StoppingNotify():
			return
		}
	}
}

// mayHeal reports whether a damaged node can leave now, without costing the store its quorum.
func (m *Member) mayHeal(ctx context.Context) bool {
	m.HandOver(ctx) // A leader is the source for any follower that falls far behind.
	v := m.survey(ctx, nil)
	self, staying := v[m.cfg.Name], 0
	for _, s := range v {
		// Damaged nodes leave in the order of their names.
		if s.Cluster == self.Cluster && self.Seats.votes(s.ID) && (!s.Damaged || s.Name > self.Name) {
			staying++
		}
	}
	return staying >= majority(self.Seats.voters())
}

// receiveSnapshot stands before etcd's handler, which would replace this node's
// database with whatever the leader sends to a follower that is far behind.
func (m *Member) receiveSnapshot(r *run, w http.ResponseWriter, request *http.Request) {
	// The body is a Raft message, with its length, and then the file.
	var envelope bytes.Buffer
	message, err := readMessage(io.TeeReader(request.Body, &envelope))
	var file *os.File
	if err == nil {
		file, err = os.CreateTemp(filepath.Dir(r.etcd.Cfg.SnapDir()), "snapshot")
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	defer os.Remove(file.Name())
	defer file.Close()
	size, err := io.Copy(file, request.Body)
	if err == nil {
		_, err = verifyPath(file.Name())
	}
	if err != nil {
		if sender := r.nameOf(message.GetFrom()); isDamage(err) && sender != "" {
			m.log.Error("refusing a damaged database", "from", sender, "err", err)
			_ = m.peers.scrub(context.WithoutCancel(request.Context()), answerTimeout, sender) // It goes on, and mends itself.
		}
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	request.Body = io.NopCloser(io.MultiReader(&envelope, io.NewSectionReader(file, 0, size)))
	r.handler.ServeHTTP(neverRemoved{w}, request)
}

func readMessage(r io.Reader) (*raftpb.Message, error) {
	var size uint64
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(r, int64(min(size, maxSnapshotMessage))))
	message := &raftpb.Message{}
	return message, errors.Join(err, proto.Unmarshal(encoded, message))
}
