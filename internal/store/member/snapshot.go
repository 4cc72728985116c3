package member

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// maxSnapshotMessage is far above a list of members.
const maxSnapshotMessage = 1 << 20

// receiveSnapshot stands before etcd's handler, which would replace this node's
// database with whatever the leader sends to a follower that is far behind,
// and would take it as fast as the leader's link can carry it.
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
	sender := r.nameOf(message.GetFrom())
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var to io.Writer = file
	if sender != "" {
		to = m.throttleTo(ctx, sender, file)
	}
	size, err := io.Copy(to, request.Body)
	r.fetched.Add(size)
	if err == nil {
		_, err = verifyPath(file.Name())
	}
	if err != nil {
		if isDamage(err) && sender != "" {
			m.log.Error("refusing a damaged database", "from", sender, "err", err)
			_ = m.peers.scrub(ctx, answerTimeout, sender) // It goes on, and mends itself.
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
