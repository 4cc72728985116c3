package lead

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/roomlog"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

var waitingRoom = &signalpb.Event{Kind: &signalpb.Event_Policy{Policy: &signalpb.Policy{WaitingRoom: new(true)}}}

// rollback is a room of one version, whose owner has gone and left a fleet of another.
type rollback struct {
	opened, fleet uint32
	event         *signalpb.Event
	newEra, waits bool
}

func (c rollback) play(t *testing.T) *service {
	s, w1, w2, _ := withRoom(t)
	w1.Hello.Version, w2.Hello.Version = c.opened, c.fleet
	joined := &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 1, Identity: "ada"}}}
	metadata := &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: "kept"}}}
	m := &clusterpb.Append{Room: "r", Epoch: 1, Position: 2, Version: c.opened}
	for _, entry := range []*logpb.Entry{room.Open(c.opened), {Event: joined}, {Event: metadata}, {Event: c.event}} {
		m.Entries = append(m.Entries, encoded(t, entry))
	}
	s.term.Handle(w1, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: m}})
	s.commit("w1: ack r@5")
	if s.view = s.view[1:]; c.newEra {
		if err := s.table.Apply(roomlog.Fence(s.table, 1, s.now.UnixMicro())); err != nil {
			t.Fatal(err)
		}
	}
	s.elect()
	s.term.Placer.Release(s.now, "r", false)
	for range 5 { // Seconds, in which its people have no media.
		s.commit()
	}
	return s
}

func TestAJoinerIsToldThatARoomWaitsForANewerWorker(t *testing.T) {
	for want, event := range map[bool]*signalpb.Event{true: waitingRoom, false: nil} {
		s := rollback{opened: 3, fleet: 1, event: event}.play(t)
		g := s.gateway("g")
		k := s.keep(g)
		s.locate(g, true)
		s.commit()
		if !slices.ContainsFunc(k.got, func(m *clusterpb.FromStore) bool {
			return m.GetReply().GetClaim() != nil && m.GetReply().GetTooNew() == want
		}) {
			t.Errorf("with the event %v, the gateway is told %v", event, k.got)
		}
	}
}

func TestARoomThatIsTooNewForEveryWorkerIsNotLost(t *testing.T) {
	for name, c := range map[string]rollback{
		"a rollback":                          {opened: 3, fleet: 2, event: waitingRoom},
		"a rollback to the first version":     {opened: 3, fleet: 1},
		"a new era under the first version":   {opened: 1, fleet: 1, newEra: true},
		"a policy that would not be enforced": {opened: 3, fleet: 1, event: waitingRoom, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := c.play(t)
			stored := s.table.Room("r")
			if stored == nil {
				t.Fatal("the room was deleted")
			}
			log := new(logpb.Log)
			if err := proto.Unmarshal(encoded(t, stored.Log(0, true)), log); err != nil {
				t.Fatal(err)
			}
			state, err := room.Load(log)
			if err != nil {
				t.Fatal(err)
			}
			if runs := stored.Claim.GetOwner().GetName() == "w2" && state.Settings().GetVersion() == c.fleet; runs == c.waits {
				t.Errorf("the room has version %d, and the claim %v", state.Settings().GetVersion(), stored.Claim)
			}
			if state.Roster().GetMetadata() != "kept" || state.Policy().GetWaitingRoom() != (c.event != nil) || (state.Size() == 0) != c.newEra {
				t.Errorf("the room is %v", state.Snapshot())
			}
		})
	}
}

// tooNew returns a service whose rooms each have an entry of the third version, and whose fleet has the second.
func tooNew(t *testing.T, rooms int, entry []byte) *service {
	s := newService(t)
	batch := roomlog.NewPendingBatch(s.table)
	batch.Begin(s.now.UnixMicro())
	for i := range rooms {
		name := strconv.Itoa(i)
		w := roomlog.Writer{Room: name, Epoch: batch.Claim(name, &logpb.Worker{Id: 9}, logpb.Claim_CAUSE_CREATED).GetEpoch(), Worker: 9}
		if _, err := batch.Append(w, 2, [][]byte{encoded(t, room.Open(3)), entry}, roomlog.Traits{Version: 3}); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.table.Apply(batch.Batch()); err != nil {
		t.Fatal(err)
	}
	s.worker().Hello.Version = 2
	s.elect()
	for i := range rooms {
		s.term.Placer.Release(s.now, strconv.Itoa(i), false)
	}
	return s
}

func TestALogThatCannotBeReplayedIsKept(t *testing.T) {
	s := tooNew(t, 1, []byte{0xff})
	for range 40 {
		s.commit()
	}
	if stored := s.table.Room("0"); stored == nil || stored.Version != 3 {
		t.Errorf("the room is %v", stored)
	}
}

// The first owner's successor wrote nothing, and the snapshot hides its claim from whoever assigns the room.
func TestALoweredRoomKeepsItsKeysOnlyIfEveryDeposedOwnerWasHeard(t *testing.T) {
	for _, heard := range []bool{true, false} {
		s := newService(t)
		last, first, second := s.worker(), s.worker(), s.worker()
		last.Hello.Version, first.Hello.Version, second.Hello.Version = older, room.Version, room.Version
		batch := roomlog.NewPendingBatch(s.table)
		batch.Begin(s.now.UnixMicro())
		claim := batch.Claim("r", first.Hello.Worker, logpb.Claim_CAUSE_CREATED)
		joined := &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 1, Identity: "ada"}}}
		keys := &logpb.Entry{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: 1, Sealed: []byte("keys")}}}
		entries := [][]byte{encoded(t, room.Open(3)), encoded(t, &logpb.Entry{Event: joined}), encoded(t, keys)}
		_, err := batch.Append(roomlog.Writer{Room: "r", Epoch: claim.GetEpoch(), Worker: claim.GetOwner().GetId()}, 2, entries, roomlog.Traits{Version: 3})
		batch.Claim("r", second.Hello.Worker, logpb.Claim_CAUSE_FAILED)
		if err = errors.Join(err, s.table.Apply(batch.Batch())); err != nil {
			t.Fatal(err)
		}
		s.view = s.view[:1]
		s.elect()
		if s.keep(second); heard {
			s.keep(first)
		}
		s.keep(last)
		s.term.Placer.Release(s.now, "r", false)
		for range 8 {
			s.commit()
		}
		stored := s.table.Room("r")
		if kept := hasKeys(t, stored.Log(0, true)); stored.Version != older || kept != heard {
			t.Errorf("the first owner was heard: %t, and version %d has the keys: %t", heard, stored.Version, kept)
		}
	}
}

func TestLargeRoomsAreLoweredInTurn(t *testing.T) {
	const rooms, size = 4, 2 << 20
	metadata := &signalpb.Event{Kind: &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: strings.Repeat("x", size)}}}
	s := tooNew(t, rooms, encoded(t, &logpb.Entry{Event: metadata}))
	for range 4 + rooms {
		before := s.table.Size()
		if s.commit(); s.table.Size()-before >= 2*size {
			t.Fatalf("one batch had %d bytes", s.table.Size()-before)
		}
	}
	for stored := range s.table.Rooms() {
		if stored.Version != 2 {
			t.Errorf("room %s has version %d", stored.Name, stored.Version)
		}
	}
}

func encoded(t *testing.T, m proto.Message) []byte {
	t.Helper()
	b, err := proto.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return b
}
