package lead

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

const older, present = 2, 7

// takeover is a move of a room with one member's keys, in a new term of the present history.
type takeover struct {
	// from and to are the workers' versions, and opened the room's.
	from, to, opened uint32
	// The owner vouched for one history before the keys, and another after.
	before, after uint64
	// heard says that the owner has lived to meet the leader.
	heard, drains bool
	kept          bool
}

// play returns the service, and the log that the successor was sent.
func (c takeover) play(t *testing.T) (*service, *logpb.Log) {
	s, w1, w2, _ := withRoom(t)
	w1.Hello.Version, w2.Hello.Version = c.from, c.to
	m := &clusterpb.Append{Room: "r", Epoch: 1, Position: 2, Version: c.opened}
	for _, entry := range []*logpb.Entry{
		room.Open(c.opened), {Detail: &logpb.Entry_Vouched{Vouched: c.before}},
		{Event: &signalpb.Event{Kind: &signalpb.Event_Joined{Joined: &signalpb.Participant{Id: 1, Identity: "ada"}}}},
		{Detail: &logpb.Entry_Keys{Keys: &logpb.Keys{Participant: 1, Sealed: []byte("keys")}}},
		{Detail: &logpb.Entry_Vouched{Vouched: c.after}},
	} {
		m.Entries = append(m.Entries, encoded(t, entry))
	}
	s.term.Handle(w1, &clusterpb.ToStore{Kind: &clusterpb.ToStore_Append{Append: m}})
	s.commit("w1: ack r@6")
	s.elect()
	s.term.cfg.History = present
	if c.heard {
		s.keep(w1)
	}
	k := s.keep(w2)
	if c.drains {
		s.view[0].Heartbeat.Stopping = true
	} else {
		s.view = s.view[1:]
		s.term.Placer.Release(s.now, "r", false)
	}
	for range 8 {
		s.commit()
	}
	at := slices.IndexFunc(k.got, func(m *clusterpb.FromStore) bool { return m.GetAssign() != nil })
	if at < 0 || (k.got[at].GetAssign().GetLog().GetClaim().GetCause() == logpb.Claim_CAUSE_DRAINED) != c.drains {
		t.Fatalf("the worker was sent %v", k.got)
	}
	return s, k.got[at].GetAssign().GetLog()
}

func hasKeys(t *testing.T, sent *logpb.Log) bool {
	log := new(logpb.Log)
	if err := proto.Unmarshal(encoded(t, sent), log); err != nil {
		t.Fatal(err)
	}
	state, err := room.Load(log)
	if err != nil {
		t.Fatal(err)
	}
	return state.Member(1).GetSealedKeys() != nil
}

func TestKeysGoOnInAMixedFleetOnlyWithProof(t *testing.T) {
	const newer = room.Version
	for name, c := range map[string]takeover{
		"a plain crash among older workers":      {from: older, to: older, opened: 2, heard: true, kept: true},
		"a plain crash in an upgrade":            {from: older, to: newer, opened: 2, heard: true, kept: true},
		"a plain drain in an upgrade":            {from: older, to: newer, opened: 2, heard: true, drains: true, kept: true},
		"a plain drain in a rollback":            {from: newer, to: older, opened: 2, after: present, heard: true, drains: true, kept: true},
		"vouched for":                            {from: newer, to: older, opened: 2, before: present, after: present, kept: true},
		"an older owner was not heard":           {from: older, to: newer, opened: 2},
		"nor is its successor newer":             {from: older, to: older, opened: 2},
		"of another history":                     {from: newer, to: older, opened: 2, before: 6, after: 6},
		"too new, of another history":            {from: newer, to: older, opened: 3, before: 6, after: 6},
		"a crash after a comparison":             {from: newer, to: older, opened: 2, before: 6, after: present, heard: true},
		"a drain after a comparison":             {from: newer, to: older, opened: 2, before: 6, after: present, heard: true, drains: true},
		"a drain after one, among newer workers": {from: newer, to: newer, opened: 2, before: 6, after: present, heard: true, drains: true, kept: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, sent := c.play(t)
			if c.to == older && sent.GetClaim().GetHistory() != 0 {
				t.Errorf("an older worker's claim is %v", sent.GetClaim())
			}
			if claim := sent.GetClaim(); (claim.GetBreakEpoch() == claim.GetEpoch() && claim.GetBreakPosition() == s.table.Room("r").End) != (c.to == older && !c.heard) {
				t.Errorf("gateways are shown the claim %v", claim)
			}
			if kept := hasKeys(t, sent); kept != c.kept {
				t.Errorf("the successor has the keys: %t", kept)
			}
			// The next successor may be older too, and so may the next leader.
			if kept := hasKeys(t, s.table.Room("r").Log(0, true)); kept != c.kept {
				t.Errorf("the store's log has the keys: %t", kept)
			}
		})
	}
}
