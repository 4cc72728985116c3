package store

import (
	"context"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/placement"
	"github.com/lanternwork/lantern/proto/clusterpb"
)

// Followers testify by writing a key each. That reaches whoever leads, over the
// same path as the votes that made it leader, and needs no further links.
const (
	suspicionReportPrefix = "lantern/witness/"
	suspicionReportEnd    = "lantern/witness0"
)

// observer shares a placement.Observer between the links and the replica.
type observer struct {
	mu sync.Mutex
	w  *placement.Observer
	// A closed link signals alarm for the leader, and summons for a follower.
	alarm, summons chan struct{}
}

func newObserver() *observer {
	return &observer{w: placement.NewObserver(time.Now()), alarm: make(chan struct{}, 1), summons: make(chan struct{}, 1)}
}

func (w *observer) opened(hello *clusterpb.Hello) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Opened(time.Now(), hello)
}

func (w *observer) heard(id uint64, heartbeat *clusterpb.Heartbeat) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Heard(time.Now(), id, heartbeat)
}

func (w *observer) unread(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Unread(time.Now(), id)
}

func (w *observer) closed(id uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Closed(time.Now(), id)
	signal(w.alarm)
	signal(w.summons)
}

func (w *observer) expect(owners iter.Seq[uint64]) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.w.Expect(time.Now(), owners)
}

func (w *observer) view() []placement.Observation {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.w.Tick(time.Now())
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// reportSuspicions keeps the observer ticking, whatever the replica waits for, and tells
// the leader which workers it has lost.
func (r *replica) reportSuspicions(ctx context.Context) {
	var puts sync.WaitGroup
	defer puts.Wait()
	rest := time.NewTimer(0)

	var told []uint64
	var toldTo uint64
	var toldAt time.Time
	for {
		select {
		case <-rest.C:
		case <-r.observer.summons:
		case <-r.server.LeaderChangedNotify():
		case <-ctx.Done():
			return
		}
		view := r.observer.view()
		rest.Reset(placement.Rest(view))
		lost := placement.Lost(view)
		now, leader := time.Now(), r.server.Lead()
		again := len(lost) > 0 && (leader != toldTo || now.Sub(toldAt) >= placement.TestifyEvery)
		if leader == 0 || r.leading() || slices.Equal(lost, told) && !again {
			continue
		}
		told, toldTo, toldAt = lost, leader, now
		value, _ := proto.Marshal(&clusterpb.SuspicionReport{TimeUs: r.clock.at(now), Lost: lost}) // Numbers always encode.
		puts.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, placement.TestifyEvery)
			defer cancel()
			// One that is lost is repeated, or else lapses.
			_, _ = r.server.Put(ctx, &pb.PutRequest{Key: []byte(suspicionReportPrefix + r.cfg.Member.Name), Value: value})
		})
	}
}

// suspicionReport is the leader's end of testify.
type suspicionReport struct {
	stream  mvcc.WatchStream
	unheard []*mvccpb.KeyValue
}

func watchSuspicionReport(ctx context.Context, server *etcdserver.EtcdServer) *suspicionReport {
	t := &suspicionReport{stream: server.KV().NewWatchStream()}
	// Neither call can fail on a fixed range at the current revision, unless ctx has ended.
	_, _ = t.stream.Watch(ctx, 0, []byte(suspicionReportPrefix), []byte(suspicionReportEnd), 0)
	if current, err := server.KV().Range(ctx, []byte(suspicionReportPrefix), []byte(suspicionReportEnd), mvcc.RangeOptions{}); err == nil {
		t.unheard = current.KVs
	}
	return t
}

func (t *suspicionReport) add(response mvcc.WatchResponse) {
	for _, event := range response.Events {
		t.unheard = append(t.unheard, event.GetKv())
	}
}

// deliver hands over all the suspicion report that has come.
func (t *suspicionReport) deliver(hear func(observer string, t *clusterpb.SuspicionReport)) {
	for range len(t.stream.Chan()) {
		t.add(<-t.stream.Chan())
	}
	for _, kv := range t.unheard {
		if m := (&clusterpb.SuspicionReport{}); proto.Unmarshal(kv.GetValue(), m) == nil {
			hear(strings.TrimPrefix(string(kv.GetKey()), suspicionReportPrefix), m)
		}
	}
	t.unheard = nil
}

func (t *suspicionReport) close() { t.stream.Close() }
