package member

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/lanternwork/lantern/internal/disk"
	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// A process that crashes leaves no receipt, but its machine's memory is still there. So after each sync, and before
// it answers for that, a node marks how far its disk goes in a file that only memory holds. A disk that has all of that has
// forgotten nothing, and its node runs under the old ID again. No restore of a disk takes the mark back, and a reboot erases it.
//
// A node erases its mark before it waits, since others then count on its run being over. It turns it into a stub before it leaves a receipt.
// A full disk ends a run as a crash does, and so leaves the mark.
// testdata/rejoin.pml has these rules.

// markSize is reserved when the file is made, so that no later write needs space.
const markSize = 4 << 10

// mark is a receipt that a node keeps for itself.
type mark struct {
	receipt
	Cluster, Term uint64
	Checkpoint    replication.Checkpoint
	// Kept has the receipts that peers have left with the run.
	Kept []receipt `json:",omitempty"`
	// A mark that has a Stub has nothing else, and so proves no disk by itself.
	Stub *stub `json:",omitempty"`
}

func (m mark) origin(own stored) origin {
	return origin{storeEra: own.storeEra, Cluster: m.Cluster, Term: m.Term, Past: own.past}
}

// markFile is nil for a node that keeps no mark.
type markFile struct {
	file   *fileutil.LockedFile
	erased bool
}

// openMarkFile returns the file for a disk, in a folder that must be in memory.
func openMarkFile(dir string, diskID uint64) (*markFile, error) {
	if err := disk.CheckInMemory(dir); err != nil {
		return nil, err
	}
	path := filepath.Join(dir, fmt.Sprintf("lantern-store-%016x", diskID))
	file, err := fileutil.TryLockFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid():
		err = fmt.Errorf("%s belongs to another user", path)
	case info.Size() < markSize:
		_, err = file.WriteAt(make([]byte, markSize), 0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &markFile{file: file}, nil
}

// write stores a line of JSON, and its checksum on the next.
func (f *markFile) write(m mark) error {
	if f == nil {
		return nil
	}
	text, err := json.Marshal(m)
	if err == nil {
		_, err = f.file.WriteAt(fmt.Appendf(text, "\n%s\n", checksum(text)), 0)
	}
	f.erased = false
	return err
}

func (f *markFile) read() (m mark, found bool) {
	if f == nil {
		return m, false
	}
	all, err := io.ReadAll(io.NewSectionReader(f.file, 0, 16*markSize))
	text, rest, _ := bytes.Cut(all, []byte("\n"))
	whole := err == nil && bytes.HasPrefix(rest, []byte(checksum(text)))
	return m, whole && json.Unmarshal(text, &m) == nil
}

// erase must not be called while Raft runs.
func (f *markFile) erase() error {
	if f == nil {
		return nil
	}
	_, err := f.file.WriteAt(make([]byte, markSize), 0)
	f.erased = err == nil
	return err
}

func (f *markFile) close() {
	if f == nil {
		return
	}
	if f.erased {
		_ = os.Remove(f.file.Name())
	}
	_ = f.file.Close()
}

// proves reports whether a disk has all that its node had answered for.
func (m mark) proves(own stored) bool {
	if own.log == nil || own.member != m.ID {
		return false
	}
	terms, vote := own.log.Terms(), own.log.Vote()
	hasVote := vote.Term > m.Vote.Term || vote == m.Vote || vote.Term == m.Vote.Term && m.Vote.For == 0
	hasEntries := terms.At(m.End.Index) == m.End.Term && terms.At(m.Checkpoint.Applied) != 0
	return hasVote && hasEntries //mutant:mark-proves
}

// checkpoint returns the mark's, moved past the changes of members that another follows in the log. Those
// have committed, and Raft is safe only while a node's list of members is at most one behind its log.
func (m mark) checkpoint(log *logfile.File) (replication.Checkpoint, error) {
	at, changes := m.Checkpoint, log.MemberChanges()
	if n := len(changes); n >= 2 && changes[n-2].GetIndex() > at.Applied {
		_, err := at.Apply(changes[n-2])
		return at, err
	}
	return at, nil
}

// openMark is called once the disk has an id. A node that cannot keep a mark runs as if its machine rebooted at each crash.
func (m *Member) openMark(diskID uint64) {
	if m.mark != nil || m.cfg.RunDir == "" || diskID == 0 {
		return
	}
	var err error
	if m.mark, err = openMarkFile(m.cfg.RunDir, diskID); err != nil {
		m.log.Warn("cannot use --run-dir, so after a crash this node will need a quorum of the others, or all of them", "cause", err)
	}
}

// resumeIfProven goes on with the last run, if the node's mark lets it. Meanwhile the node tells its peers that it is busy.
func (m *Member) resumeIfProven(ctx context.Context, self status, own stored, mayWrite func() bool) (tried bool, err error) {
	last, marked := m.mark.read()
	hasStub := last.Stub != nil && last.Stub.Left.receipt == receiptFor(own.member, own.log) &&
		last.Stub.Left.Checkpoint.Members.Find(own.member).Address == m.cfg.Peers[self.Name]
	if !marked || self.WantsEra || !hasStub && !last.proves(own) {
		return false, nil
	}
	m.mu.Lock()
	m.self = self
	m.self.Phase, m.self.Unwritable = busy, false
	m.mu.Unlock()
	if hasStub {
		if keeper, found := m.awaitKeeper(ctx, last.Stub, own); found {
			return true, m.resume(ctx, keeper, own, last.Stub)
		}
	} else if m.awaitSpace(ctx, mayWrite) { //mutant:mark-awaits-space
		return true, m.resumeFromMark(last, own)
	}
	return ctx.Err() != nil, ctx.Err()
}

// needsOldVote reports whether the others can neither go on nor compare logs without a node that is silent.
func (m *Member) needsOldVote(v view) bool {
	_, othersGoOn := v.find(func(s status) bool { return s.Leading && !hopeless(s, v) })
	return !othersGoOn && len(v.missing(m.names, m.currentRuling())) > 0
}

// awaitSpace reports whether a node that has a mark can write. If it cannot, it keeps the mark for as long as only its vote could help.
func (m *Member) awaitSpace(ctx context.Context, mayWrite func() bool) bool {
	for explainAt := time.Now(); !mayWrite(); {
		if !m.needsOldVote(m.survey(ctx, nil)) || !pause(ctx, pollEvery) {
			return false
		}
		if time.Now().After(explainAt) {
			m.explain(errors.New("the disk is full, and the store needs this node's vote"))
			explainAt = time.Now().Add(explainEvery)
		}
	}
	return true
}

// resumeFromMark starts Raft on the old log, under the old ID.
func (m *Member) resumeFromMark(last mark, own stored) error {
	at, err := last.checkpoint(own.log)
	if err != nil {
		return err
	}
	m.log.Info("this node's disk has all that it had before its process ended, so it keeps its vote")
	return m.resumeRun(own, last.origin(own), at, last.Kept)
}
