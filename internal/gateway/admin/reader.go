package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// A room's state that took over keepAbove bytes to load is kept for keepFor after its
// last use, so that the next call reads only what is new.
const (
	keepAbove = 64 << 10
	keepFor   = 10 * time.Second
)

type readFunc func(context.Context, *clusterpb.Read) (*logpb.Log, error)

// roomReader describes rooms, with one read of the store at a time for each. A call
// shares the next read to begin, so it sees every change that committed before it came.
type roomReader struct {
	read readFunc
	// clock returns the time on a room's clock.
	clock func(room string) time.Duration

	mu sync.Mutex
	// queues has, for each room that a goroutine follows, the read that is yet to begin.
	queues map[string]*readQueue
}

type readQueue struct {
	// next is the read that new calls share, or nil. The room's goroutine gets it through waiting.
	next    *sharedRead
	waiting chan *sharedRead
}

type sharedRead struct {
	done chan struct{}
	room *adminpb.Room
	err  error
}

func newRoomReader(read readFunc, clock func(room string) time.Duration) *roomReader {
	return &roomReader{read: read, clock: clock, queues: map[string]*readQueue{}}
}

// describe returns a room that other calls may have too, and so must not be changed.
// Between meetings the error is ErrNoRoom, and the room has only the log's recordings and removals.
func (r *roomReader) describe(ctx context.Context, name string) (*adminpb.Room, error) {
	shared := r.enqueue(name)
	select {
	case <-shared.done:
		return shared.room, shared.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (r *roomReader) enqueue(name string) *sharedRead {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.queues[name]
	if q == nil {
		q = &readQueue{waiting: make(chan *sharedRead, 1)}
		r.queues[name] = q
		go r.follow(name, q)
	}
	if q.next == nil {
		q.next = &sharedRead{done: make(chan struct{})}
		q.waiting <- q.next
	}
	return q.next
}

// follow serves a room's reads until none is wanted.
func (r *roomReader) follow(name string, q *readQueue) {
	state := roomCopy{name: name}
	for {
		var linger time.Duration
		if state.loaded > keepAbove {
			linger = keepFor
		}
		select {
		case shared := <-q.waiting:
			r.mu.Lock()
			q.next = nil
			r.mu.Unlock()
			shared.room, shared.err = state.refresh(r.read, r.clock(name))
			close(shared.done)
		case <-time.After(linger):
			if r.retire(name) {
				return
			}
		}
	}
}

func (r *roomReader) retire(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	idle := r.queues[name].next == nil
	if idle {
		delete(r.queues, name)
	}
	return idle
}

// roomCopy is a room's state as of the last read.
type roomCopy struct {
	name  string
	state *room.State
	claim *logpb.Claim
	// loaded is how many bytes the state was built from.
	loaded int
}

func (c *roomCopy) refresh(read readFunc, now time.Duration) (*adminpb.Room, error) {
	// The read serves several calls, so no one caller's leaving may cancel it.
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	current, err := c.catchUp(ctx, read)
	if err == nil && !current {
		err = c.load(ctx, read)
	}
	if err != nil {
		return nil, err
	}
	if c.state.Ended() {
		return &adminpb.Room{Recordings: c.state.Recordings().Shown(), Removed: c.state.StillRemoved(now)}, ErrNoRoom
	}
	roster := c.state.Roster()
	described := &adminpb.Room{
		Name: c.name, Epoch: c.claim.GetEpoch(), Worker: c.claim.GetOwner().GetName(), Position: roster.GetPosition(),
		Participants: uint32(c.state.Size()), Roster: roster, Removed: c.state.Removed(), Guests: c.state.Guests(),
		Saved: savedRoom(c.name, c.state.Saved()), Recordings: c.state.Recordings().Shown(), Started: timestamppb.New(time.Unix(0, int64(c.state.Started()))),
	}
	described.Dispatches = c.state.Agents().Shown()
	for _, m := range c.state.Members() {
		if room.Hidden(m.Participant) {
			described.Hidden = append(described.Hidden, m.Participant)
		}
	}
	return described, nil
}

func (c *roomCopy) load(ctx context.Context, read readFunc) error {
	*c = roomCopy{name: c.name}
	log, err := read(ctx, &clusterpb.Read{Room: c.name, WithSnapshot: true, WithoutHistory: true})
	if err != nil {
		return err
	}
	c.claim, c.loaded = log.GetClaim(), proto.Size(log)
	c.state, err = replica.Load(log)
	return err
}

// catchUp adds the newest entries, and reports whether that was enough. Only the
// same epoch proves that they are of the same log, since a name can be used again.
func (c *roomCopy) catchUp(ctx context.Context, read readFunc) (current bool, err error) {
	if c.state == nil {
		return false, nil
	}
	next := c.state.Position() + 1
	log, err := read(ctx, &clusterpb.Read{Room: c.name, From: next})
	if err != nil || log.GetClaim().GetEpoch() != c.claim.GetEpoch() || log.GetFirst() != next {
		return false, err
	}
	for _, record := range log.GetRecords() {
		entry := new(logpb.Entry)
		if err := proto.Unmarshal(record.GetEntry(), entry); err != nil {
			return false, err
		}
		c.state.Add(entry)
	}
	return true, nil
}
