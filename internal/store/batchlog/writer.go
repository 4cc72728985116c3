package batchlog

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// sendGap spaces proposals. Each needs a goroutine of its own, and etcd orders them
// as they reach it, so two that start together would often have to be sent again.
const sendGap = 500 * time.Microsecond

// Result says whether a batch was committed. After any error but ErrFenced it may
// still commit, until another has taken its place.
type Result struct {
	Batch    []byte
	Revision int64
	Err      error

	position position
}

// Writer keeps several batches in flight.
//
// A batch names its predecessor by id, and also by revision, which picks its key.
// While the predecessor is in flight its revision is a prediction, and another
// write to etcd can spoil it. etcd then refuses that batch and all later ones, and
// the Writer sends them again in order (go-back-N).
type Writer struct {
	log  *Log
	wake chan struct{}

	mu        sync.Mutex
	submitted []*submission
	// err is why the Writer has stopped, if it has.
	err error
}

type submission struct {
	batch    []byte
	checksum uint32
	result   chan Result

	attempts uint32
	// The rest describes the latest attempt.
	seal      Seal
	answer    chan answer
	predicted int64
	// certain means that the predecessor had committed, so only another writer can cause a refusal.
	certain bool
}

// answer is etcd's, to one attempt. A refusal is ErrFenced, and takes a revision too.
type answer struct {
	revision int64
	err      error
}

// NewWriter returns a Writer whose first batch follows the Log's last. It stops
// at its first failure, or when ctx ends.
func (l *Log) NewWriter(ctx context.Context) *Writer {
	w := &Writer{log: l, wake: make(chan struct{}, 1)}
	window := &window{log: l, committed: l.last, next: newTerm(), newest: l.scanned}
	go func() {
		err := w.run(ctx, window)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.err = err
		for _, s := range append(window.queue, w.submitted...) {
			s.result <- Result{Batch: s.batch, Err: err}
		}
	}()
	return w
}

// Submit starts to commit a batch directly after the one submitted before it, and
// does not wait. Results come in order, and after one failure all later ones fail.
// The caller bounds how many are outstanding, and must not change the batch.
func (w *Writer) Submit(batch []byte) <-chan Result {
	s := &submission{batch: batch, checksum: checksum(batch), result: make(chan Result, 1)}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err != nil {
		s.result <- Result{Batch: batch, Err: w.err}
		return s.result
	}
	w.submitted = append(w.submitted, s)
	select {
	case w.wake <- struct{}{}:
	default:
	}
	return s.result
}

func (w *Writer) run(ctx context.Context, window *window) error {
	for {
		due := window.send(ctx)
		select {
		case <-due:
		case <-w.wake:
			w.mu.Lock()
			window.queue, w.submitted = append(window.queue, w.submitted...), nil
			w.mu.Unlock()
		case a := <-window.oldestAnswer():
			if err := window.settle(a); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// window is the batches that a Writer has yet to answer. Its goroutine owns it.
type window struct {
	log   *Log
	queue []*submission
	// sent is how many of the queue are in flight.
	sent   int
	sentAt time.Time

	committed position
	// next is the id of the first in the queue.
	next id
	// newest is the highest revision that etcd is known to have used.
	newest int64
}

// send proposes the next batch if it is time to, and says when to call it again.
func (w *window) send(ctx context.Context) (due <-chan time.Time) {
	if w.sent < len(w.queue) && (w.sent == 0 || time.Since(w.sentAt) >= sendGap) {
		s, previous := w.queue[w.sent], w.committed
		s.predicted, s.certain = w.newest+1, w.sent == 0
		if !s.certain {
			before := w.queue[w.sent-1]
			previous, s.predicted = before.seal.at(before.predicted), before.predicted+1
		}
		s.seal = w.log.seal(previous, id{w.next.Term, w.next.Sequence + uint64(w.sent)}, s.checksum)
		s.seal.Attempt, s.answer = s.attempts, make(chan answer, 1)
		s.attempts++
		go func() { s.answer <- w.log.propose(ctx, s.seal, s.batch) }()
		w.sent, w.sentAt = w.sent+1, time.Now()
	}
	if w.sent == len(w.queue) {
		return nil
	}
	return time.After(sendGap - time.Since(w.sentAt))
}

func (w *window) oldestAnswer() <-chan answer {
	if w.sent == 0 {
		return nil
	}
	return w.queue[0].answer
}

// settle takes the answer to the oldest batch in flight.
func (w *window) settle(a answer) error {
	s := w.queue[0]
	w.newest = max(w.newest, a.revision)
	if a.err == nil {
		w.committed = s.seal.at(a.revision)
		w.queue, w.sent = w.queue[1:], w.sent-1
		w.next.Sequence++
		s.result <- Result{Batch: s.batch, Revision: a.revision, position: w.committed}
		return nil
	}
	if s.certain || !errors.Is(a.err, ErrFenced) {
		return a.err
	}
	// The later attempts must be over first, or one could commit behind its own repeat.
	for _, later := range w.queue[1:w.sent] {
		a := <-later.answer
		if !errors.Is(a.err, ErrFenced) {
			return errors.Join(errors.New("a batch behind a refused one was not refused"), a.err)
		}
		w.newest = max(w.newest, a.revision)
	}
	w.sent = 0
	return nil
}

func newTerm() id { return id{Term: rand.Uint64() | 1} }

func (l *Log) seal(previous position, own id, checksum uint32) Seal {
	return Seal{
		ID: own, Previous: previous.id, After: previous.revision, Checksum: checksum,
		Trimmable: max(previous.trimmable, l.toTrim.Load()),
	}
}

// propose makes one attempt. The seal is written even if the batch is refused,
// so that a reader can tell if its own node was wrong to refuse it.
func (l *Log) propose(ctx context.Context, s Seal, batch []byte) answer {
	l.proposals.Add(1)
	defer l.proposals.Add(-1)
	head, putSeal := []byte(headKey), put(sealKey(s.After), s.bytes())
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: head, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: s.After}}},
		Success: []*pb.RequestOp{put(headKey, s.ID.bytes()), put(batchKey(s.After), batch), putSeal},
		Failure: []*pb.RequestOp{putSeal},
	}
	if s.Previous != (id{}) {
		request.Compare = append(request.Compare, &pb.Compare{Key: head, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: s.Previous.bytes()}})
	}
	response, err := l.server.Txn(ctx, request)
	if err == nil && !response.GetSucceeded() {
		err = ErrFenced
	}
	return answer{response.GetHeader().GetRevision(), err}
}

func put(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}
