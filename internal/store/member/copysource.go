package member

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
	"github.com/lanternwork/lantern/internal/tcp"
)

// copyRequest asks a node for the committed entries that the asker lacks.
type copyRequest struct {
	Have logfile.Terms
	// Paced means that the store is serving meanwhile, and must not be disturbed.
	Paced bool
	// Lender, if set, asks for the whole log of the node that waits under this ID.
	Lender uint64
}

// copyHeader is a line of JSON. The entries from From through Applied follow, each with its length.
type copyHeader struct {
	origin
	replication.Checkpoint
	From uint64
	// Whole means that they do not continue the asker's log, and Size is then their bytes at most.
	Whole bool
	Size  int64
}

// planCopy decides what an asker is sent.
func planCopy(at replication.Status, have logfile.Terms) copyHeader {
	common := min(at.File.Terms().Common(have), at.Applied)
	if common <= at.Trimmed || have.First() > at.Trimmed+1 {
		return copyHeader{Checkpoint: at.Checkpoint, From: at.Trimmed + 1, Whole: true, Size: at.File.Size()}
	}
	return copyHeader{Checkpoint: at.Checkpoint, From: common + 1}
}

func (m *Member) serveCopy(w http.ResponseWriter, request *http.Request) {
	var asked copyRequest
	if err := json.NewDecoder(request.Body).Decode(&asked); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	at, from, ok := m.offer(asked.Lender)
	if !ok {
		http.Error(w, "it has no such log to copy", http.StatusServiceUnavailable)
		return
	}
	header := planCopy(at, asked.Have)
	header.origin = from
	entries, err := at.File.Read(header.From, header.Applied)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}

	var to io.Writer = impatient{w}
	if socket, ok := request.Context().Value(socketKey{}).(syscall.RawConn); ok && asked.Paced {
		to = newThrottle(to, func() time.Duration { return tcp.QueueDelay(socket) }, at.File.Appended)
	}
	// After any error the reader finds that the end is missing.
	buffered := bufio.NewWriterSize(to, burst)
	_ = json.NewEncoder(buffered).Encode(header)
	err = entries.Each(func(entry *raftpb.Entry) error {
		_, err := protodelim.MarshalTo(buffered, entry)
		return err
	})
	if errors.Is(err, logfile.ErrDamaged) {
		m.ReportDamage(err)
	}
	_ = buffered.Flush()
}

// offer returns the log that this node runs on, or the one that it waits with under an ID.
func (m *Member) offer(lender uint64) (replication.Status, origin, bool) {
	m.mu.Lock()
	r, self, own := m.run, m.self, m.own
	m.mu.Unlock()
	switch {
	case lender == 0 && r != nil:
		return r.Status(), r.origin, true
	case lender == self.ID && self.Phase == waiting && own.log != nil:
		whole := replication.Checkpoint{Applied: own.Index, Trimmed: own.log.Trimmed()}
		return replication.Status{Checkpoint: whole, File: own.log}, origin{storeEra: own.storeEra, Past: own.past}, true
	}
	return replication.Status{}, origin{}, false
}

type socketKey struct{}

// withSocket lets a handler time its connection.
func withSocket(ctx context.Context, conn net.Conn) context.Context {
	raw, isSocket := conn.(*tls.Conn).NetConn().(syscall.Conn)
	if !isSocket {
		return ctx
	}
	socket, _ := raw.SyscallConn() // It fails only for a nil connection.
	return context.WithValue(ctx, socketKey{}, socket)
}

// impatient gives up on a reader that has stopped, which would keep trimmed segments on the disk.
type impatient struct{ http.ResponseWriter }

func (w impatient) Write(b []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(2 * stallTimeout))
	return w.ResponseWriter.Write(b)
}
