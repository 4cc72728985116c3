package judge

import (
	"net/http"
	"sort"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/audit/record"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// keptHistory is from docs/limits.md.
const keptHistory = 50 * time.Second

type entry = *adminpb.LogEntry

// room is one room's log, pieced together from every read of it.
type room struct {
	name     string
	sessions []*session
	byID     map[uint32]*session
	// seen holds, by position, when any client first heard that the log had got so far.
	seen []moment

	log  map[uint64]entry
	last uint64
	// tracks holds every track ever published.
	tracks     map[uint32]*signalpb.Track
	epochSpans []epochSpan
}

func (r *room) admit(s *session) {
	s.room, r.sessions = r, append(r.sessions, s)
	if r.byID == nil {
		r.byID = map[uint32]*session{}
	}
	r.byID[s.id] = s
	for _, m := range s.messages {
		reached := max(m.in.GetFeed().GetLast(), m.in.GetAttached().GetRoster().GetPosition())
		for uint64(len(r.seen)) <= reached {
			r.seen = append(r.seen, never)
		}
		for ; r.seen[reached] > m.at; reached-- {
			r.seen[reached] = m.at
		}
	}
}

// seenBy is the last position that a client had heard of by then.
func (r *room) seenBy(at moment) uint64 {
	return uint64(sort.Search(len(r.seen)-1, func(i int) bool { return r.seen[i+1] > at }))
}

// seenAt is when a position was first heard of.
func (r *room) seenAt(position uint64) moment {
	if position >= uint64(len(r.seen)) {
		return never
	}
	return r.seen[position]
}

// owesHistory reports that a position is surely too young to be dropped. It is seen after it commits, by as much as a
// takeover takes, and by however long no client had news of the room before that, as while every gateway is down.
func (r *room) owesHistory(position uint64, at moment) bool {
	seen := r.seenAt(position)
	if seen == never {
		return false
	}
	lastNews := r.seenAt(r.seenBy(seen - recoveryLimit))
	return at-lastNews < keptHistory
}

// event is what a feed shows for a position, or nil.
func (r *room) event(position uint64) *signalpb.Event {
	e := r.log[position]
	if claim := e.GetClaim(); claim != nil {
		return &signalpb.Event{Position: position, Kind: &signalpb.Event_Moved{Moved: &signalpb.Moved{Epoch: e.Epoch, Worker: claim.Worker}}}
	}
	return e.GetEvent()
}

// answers decodes the successful calls of one kind.
func answers[M any, P interface {
	*M
	proto.Message
}](t *trial, method, room, path string, each func(record.Call, P)) {
	for _, call := range t.Calls {
		if call.Method != method || call.Room != room || call.Path != path || call.Status/100 != 2 {
			continue
		}
		answer := P(new(M))
		if err := protojson.Unmarshal(call.Answer, answer); err != nil {
			t.fail(State, call.From, "the answer to %s %s%s does not decode: %v", method, room, path, err)
			continue
		}
		each(call, answer)
	}
}

// readLog holds each read to what clients had seen before it began, and to every other read.
func (t *trial) readLog(r *room) {
	var lastRead moment
	answers(t, http.MethodGet, r.name, "/log", func(call record.Call, log *adminpb.Log) {
		t.count("reads of a log", 1)
		lastRead = call.From
		var first, last uint64
		for _, e := range log.Entries {
			if first == 0 {
				first = e.Position
			} else if e.Position != last+1 {
				t.fail(Durable, call.From, "the log of %s goes from %d to %d", r.name, last, e.Position)
			}
			last = e.Position
			if earlier := r.log[last]; earlier != nil && !proto.Equal(earlier, e) {
				t.fail(Durable, call.From, "position %d of %s was {%v}, and is now {%v}", last, r.name, earlier, e)
			}
			r.log[last] = e
		}
		if known := max(r.seenBy(call.From), r.last); last < known {
			t.fail(Durable, call.From, "the log of %s ends at %d, after it had reached %d", r.name, last, known)
		}
		if first > 1 && r.owesHistory(first-1, call.To) {
			t.fail(History, call.From, "%s has already dropped position %d, first seen %v before", r.name, first-1, ms(call.To-r.seenAt(first-1)))
		}
		r.last = max(r.last, last)
	})
	if lastRead < t.End || uint64(len(r.log)) != r.last {
		t.fail(Durable, t.End, "the log of %s was not read back whole: %d of %d positions, last at %v", r.name, len(r.log), r.last, ms(lastRead))
	}
	t.count("log entries", len(r.log))
	r.tracks = map[uint32]*signalpb.Track{}
	for _, e := range r.log {
		if track := e.GetEvent().GetPublished(); track != nil {
			if r.tracks[track.Id] != nil {
				t.fail(State, r.seenAt(e.Position), "%s gave out track id %d twice", r.name, track.Id)
			}
			r.tracks[track.Id] = track
		}
		t.unseal(r, e.GetEvent())
	}
}

// unseal gives a private message the text that its sender asked for. The log must show only its recipient.
func (t *trial) unseal(r *room, e *signalpb.Event) {
	sealed := e.GetMessage()
	if sealed.GetTo() == 0 {
		return
	}
	if sealed.Topic != "" || len(sealed.Data) > 0 {
		t.fail(Secrets, r.seenAt(e.Position), "the log of %s shows the private {%v}", r.name, e)
	}
	if s := r.byID[e.Actor]; s != nil && s.requests[e.Counter] != nil {
		asked := s.requests[e.Counter].change.GetMessage()
		sealed.Topic, sealed.Data = asked.GetTopic(), asked.GetData()
	}
}
