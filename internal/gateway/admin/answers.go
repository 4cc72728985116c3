package admin

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/adminpb"
)

const (
	// After each answer a room rests for as long as its bytes take at answerRate
	// a second, or for restFactor times what it took to encode, if that is more.
	answerRate, restFactor = 64 << 20, 3
	// answerTimeout is how long a call waits for its room's turn.
	answerTimeout = 5 * time.Second
	// A room's callers may have maxUnread bytes yet to read, or only sparedUnread once all rooms' have maxUnreadInAll.
	maxUnread, sparedUnread, maxUnreadInAll = 64 << 20, 1 << 20, 256 << 20
)

// answers encodes what grows with a room: its description and its log. A room's calls take
// turns, so that one token takes little of the gateway's time and memory. Its zero value is ready.
type answers struct {
	mu     sync.Mutex
	rooms  map[string]*roomAnswers
	unread int
}

type roomAnswers struct {
	turn chan struct{}

	// The lock of all rooms guards these. users counts the calls, their writes and a rest.
	users, unread int
	// newest is the latest description that a call has brought. It does for those ahead of that call too.
	newest *adminpb.Room

	// Whoever has the turn may use these: the last description that was encoded, and its JSON.
	encoded *adminpb.Room
	json    []byte
}

// covers reports whether one description is of the same log as another, and no older.
func covers(a, b *adminpb.Room) bool {
	return a.GetEpoch() != 0 && a.GetEpoch() == b.GetEpoch() && a.GetPosition() >= b.GetPosition()
}

// encode waits for a room's turn, and returns an answer's JSON, which counts as unread until written
// is called.
func (all *answers) encode(ctx context.Context, name string, m proto.Message) (json []byte, written func(), err error) {
	described, _ := m.(*adminpb.Room)
	if len(described.GetConnections()) > 0 {
		described = nil // It can neither stand for another call's answer, nor have one stand for it.
	}
	r := all.enter(name, described)
	defer all.leave(name, r)
	if !r.takeTurn(ctx) {
		return nil, nil, busy("too many reads of the room are waiting", time.Second)
	}
	newest, fits := all.look(r)
	if !fits {
		<-r.turn
		return nil, nil, busy("too many of the room's answers have yet to be read", time.Second)
	}
	began := time.Now()
	if described != nil {
		json = r.share(described, newest)
	} else {
		json = JSON(m)
	}
	all.hold(r, len(json))
	rested, sent := all.retain(name, r), all.retain(name, r)
	time.AfterFunc(max(restFactor*time.Since(began), time.Duration(len(json))*time.Second/answerRate), func() {
		<-r.turn
		rested()
	})
	return json, func() {
		all.hold(r, -len(json))
		sent()
	}, nil
}

func (r *roomAnswers) takeTurn(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	select {
	case r.turn <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// share returns the JSON of a description or a newer one, so that all the calls that are waiting need one encoding.
func (r *roomAnswers) share(described, newest *adminpb.Room) []byte {
	if !covers(r.encoded, described) {
		r.encoded = described
		if covers(newest, described) {
			r.encoded = newest
		}
		r.json = JSON(r.encoded)
	}
	return r.json
}

func (all *answers) enter(name string, described *adminpb.Room) *roomAnswers {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.rooms == nil {
		all.rooms = map[string]*roomAnswers{}
	}
	r := all.rooms[name]
	if r == nil {
		r = &roomAnswers{turn: make(chan struct{}, 1)}
		all.rooms[name] = r
	}
	if described != nil && !covers(r.newest, described) {
		r.newest = described
	}
	r.users++
	return r
}

// retain keeps a room that has been entered until release is called.
func (all *answers) retain(name string, r *roomAnswers) (release func()) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r.users++
	return func() { all.leave(name, r) }
}

func (all *answers) leave(name string, r *roomAnswers) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r.users--
	if r.users == 0 {
		delete(all.rooms, name)
	}
}

// look returns a room's newest description, and whether there is space for another answer.
func (all *answers) look(r *roomAnswers) (newest *adminpb.Room, fits bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	return r.newest, r.unread < sparedUnread || r.unread < maxUnread && all.unread < maxUnreadInAll
}

func (all *answers) hold(r *roomAnswers, size int) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r.unread, all.unread = r.unread+size, all.unread+size
}
