package member

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

const (
	// closeEnough is how far behind a copy may end, for Raft to send the rest.
	closeEnough = 300 * time.Millisecond
	// syncEvery is how many bytes of a copy share a sync. More would hold up another node's on the same disk.
	syncEvery = 2 << 20
)

// copier brings a log up to a peer's committed entries, while Raft is not running on it.
//
// It extends the log where it can, and replaces only entries that conflict with committed
// ones, as Raft would. Otherwise it makes a new one, and the old stays until that is verified
// and safe on disk: it may hold the only other record of an acknowledged write.
type copier struct {
	*Member
	id     uint64
	source string
	paced  bool
	// lender is the source's ID if that is waiting, and era is then that of the verdict, and lent the holding of its log.
	lender uint64
	era    uint32
	lent   holding

	// own is what a node that is not yet a member had on its disk, until that has been compared with the source's past.
	own *stored
	// log is nil while the node has none that is of use. at is zero until it is known how much of it is committed.
	log    *logfile.File
	at     replication.Checkpoint
	vote   logfile.Vote
	origin origin

	fetched int64
}

// copy goes in rounds, each fetching what was written during the last. They end once that is little, or has stopped shrinking.
func (c *copier) copy(ctx context.Context) error {
	began := time.Now()
	for last := time.Duration(0); ; {
		roundBegan := time.Now()
		if err := c.fetch(ctx); err != nil {
			return fmt.Errorf("copying from %s: %w", c.source, err)
		}
		took := time.Since(roundBegan)
		if took < closeEnough || last != 0 && took > last*9/10 {
			break
		}
		last = took
	}
	c.Member.log.Info("copied the log", "from", c.source, "bytes", c.fetched, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

func (c *copier) fetch(ctx context.Context) error {
	request := copyRequest{Paced: c.paced, Lender: c.lender}
	if c.log != nil {
		request.Have = c.log.Terms()
		if c.at.Applied != 0 {
			request.Have = request.Have.Through(c.at.Applied)
		}
	}
	body, err := c.peers.download(ctx, c.source, request)
	if err != nil {
		return err
	}
	defer body.Close()
	defer func() { c.fetched += body.bytes; fetchedBytes.Add(float64(body.bytes)) }()
	stream := bufio.NewReaderSize(body, burst)
	var header copyHeader
	line, err := stream.ReadBytes('\n')
	if err = errors.Join(err, json.Unmarshal(line, &header)); err != nil {
		return err
	}
	switch {
	case c.origin.Cluster != 0 && c.origin.Cluster != header.Cluster:
		return errors.New("it has moved to another cluster")
	case header.Applied < c.at.Applied, header.Whole && c.at.Applied != 0 && header.Applied < c.log.Terms().Last:
		return errors.New("it is further behind than this node")
	case c.vote.Term < header.Term:
		c.vote = logfile.Vote{Term: header.Term}
	}
	c.origin = header.origin
	c.origin.Era = max(c.origin.Era, c.era)
	if own := c.own; own != nil {
		c.own = nil
		if !own.leadsTo(header.Past) { //mutant:set-aside
			return c.fetchBeside(ctx)
		}
	}
	if header.Whole || c.log == nil {
		return c.replace(header, stream)
	}
	return c.extend(header, stream)
}

// fetchBeside takes a whole copy, and leaves the old log as it is.
func (c *copier) fetchBeside(ctx context.Context) error {
	folder, err := c.data.keepAside()
	if err != nil {
		return err
	}
	c.Member.log.Error("this node's log may have changes that the store lacks, so it is set aside", "folder", folder)
	if c.log != nil {
		c.log.Close()
	}
	c.log = nil
	return c.fetch(ctx)
}

func (c *copier) extend(header copyHeader, stream *bufio.Reader) error {
	if err := c.data.checkSpace(0); err != nil {
		return err
	}
	have, w, at := c.log.Terms(), appender{log: c.log, vote: c.vote}, c.at
	err := readEntries(header, stream, func(entry *raftpb.Entry) error {
		if have.At(entry.GetIndex()) != entry.GetTerm() {
			if err := w.add(entry); err != nil {
				return err
			}
		}
		if entry.GetIndex() != at.Applied+1 {
			return nil // A node that is joining has no checkpoint to carry forward.
		}
		_, err := at.Apply(entry)
		return err
	})
	if failed := w.flush(); failed != nil {
		return failed
	}
	c.at = at
	if err == nil {
		c.at = header.Checkpoint
	}
	return err
}

func (c *copier) replace(header copyHeader, stream *bufio.Reader) error {
	log, err := c.data.newLog(header.Size)
	if err != nil {
		return err
	}
	w := appender{log: log, vote: c.vote}
	if err = readEntries(header, stream, w.add); err == nil {
		err = w.finish()
	}
	if err != nil {
		abandon(log)
		return err
	}
	if c.log != nil {
		c.log.Close()
	}
	c.log, c.at = log, header.Checkpoint
	if err := c.commit(); err != nil {
		return errors.Join(errCannotWrite, err)
	}
	return nil
}

// commit makes the copy the log that counts.
func (c *copier) commit() error {
	held := c.lent
	if c.lender == 0 {
		s, _ := c.data.readStamp() // A damaged one knows no earlier holders.
		held = s.under(c.at.Members, c.names)
	}
	return c.data.commit(c.log, c.id, c.origin, held, c.at.Applied)
}

// readEntries checks each against the seal that its writer made.
func readEntries(header copyHeader, stream *bufio.Reader, visit func(*raftpb.Entry) error) error {
	for index := header.From; index <= header.Applied; index++ {
		entry := &raftpb.Entry{}
		if err := (protodelim.UnmarshalOptions{MaxSize: logfile.MaxEntrySize}).UnmarshalFrom(stream, entry); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if entry.GetIndex() != index {
			return fmt.Errorf("%w: entry %d came in place of %d", logfile.ErrDamaged, entry.GetIndex(), index)
		}
		if _, err := logfile.Unseal(entry); err != nil {
			return err
		}
		if err := visit(entry); err != nil {
			return err
		}
	}
	return nil
}

// errCannotWrite marks a failure of this node's own disk, after which Raft must not run on the log.
var errCannotWrite = errors.New("cannot write the log")

// appender writes entries in large pieces.
type appender struct {
	log     *logfile.File
	vote    logfile.Vote
	entries []*raftpb.Entry
	bytes   int
	err     error
}

func (a *appender) add(entry *raftpb.Entry) error {
	a.entries = append(a.entries, entry)
	a.bytes += len(entry.GetData())
	if a.bytes < syncEvery {
		return nil
	}
	return a.flush()
}

func (a *appender) flush() error {
	if a.err == nil {
		if err := a.log.Append(a.vote, a.entries); err != nil {
			a.err = fmt.Errorf("%w: %w", errCannotWrite, err)
		}
	}
	a.entries, a.bytes = nil, 0
	return a.err
}

// finish ends a new log, and reads it back before it may replace the old.
func (a *appender) finish() error {
	if err := a.flush(); err != nil {
		return err
	}
	_, err := logfile.Open(a.log.Dir())
	return err
}
