package member

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/lanternwork/lantern/internal/store/logfile"
	"github.com/lanternwork/lantern/internal/store/replication"
)

// copyRequest asks a node for the committed entries that the asker lacks.
type copyRequest struct {
	Have logfile.Terms
	// PacedFor names the asker, if the store has a quorum without it and must not be disturbed.
	PacedFor string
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

func (m *Member) serveCopy(r *run, w http.ResponseWriter, request *http.Request) {
	var asked copyRequest
	if err := json.NewDecoder(request.Body).Decode(&asked); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	at := r.Status()
	header := planCopy(at, asked.Have)
	header.origin = r.origin
	entries, err := at.File.Read(header.From, header.Applied)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}

	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	var to io.Writer = impatient{w}
	if asked.PacedFor != "" {
		to = m.throttleTo(ctx, asked.PacedFor, to, at.File.Appended)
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

// impatient gives up on a reader that has stopped, which would keep trimmed segments on the disk.
type impatient struct{ http.ResponseWriter }

func (w impatient) Write(b []byte) (int, error) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(2 * stallTimeout))
	return w.ResponseWriter.Write(b)
}
