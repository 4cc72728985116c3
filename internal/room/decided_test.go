package room

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func decideAbout(s *State, identity string, change *signalpb.Change) signalpb.Error_Code {
	entry := s.Command(&clusterpb.Command{Identity: identity, Change: change})
	s.Add(entry)
	return entry.Event.GetRejected().GetCode()
}

func sizeOfDecisions(s *State) int { return s.decidedSize + s.DepartedSize() }

func TestThoseWhoHaveLeftLeaveTheRoomItsSpace(t *testing.T) {
	keys := map[string]string{}
	for i := range MaxAttributes / 4 {
		keys[fmt.Sprintf("%03x", i)] = "v"
	}
	label := &signalpb.Change{Kind: &signalpb.Change_Attributes{Attributes: &signalpb.Attributes{Values: keys}}}
	for _, together := range []bool{false, true} {
		s, present := meeting(), []uint32{}
		decideAbout(s, "guest", parse(`attributes {values {key: "k" value: "old"}}`))
		for i := 0; i < 1000 && join(s, fmt.Sprint(i), 10+i, nil) == accepted && decideAbout(s, fmt.Sprint(i), label) == accepted; i++ {
			if together {
				present = append(present, s.lastID)
			} else {
				s.Add(s.Dismiss(s.lastID, signalpb.Leave_REASON_LEFT))
			}
		}
		for _, id := range present {
			s.Add(s.Dismiss(id, signalpb.Leave_REASON_LEFT))
		}
		if size := proto.Size(s.Snapshot()); size < 9<<20 || size > 11<<20 {
			t.Errorf("they take %d bytes (together: %t)", size, together)
		}
		if decideAbout(s, "guest", parse(`attributes {values {key: "k" value: "new"}}`)) != accepted {
			t.Error("a change that takes no more space is refused")
		}
		if decideAbout(s, "guest", parse(`attributes {values {key: "k" value: "longer"}}`)) != limit {
			t.Error("a change that takes more space is not refused")
		}
	}
}

// A newer token's value takes the place of an attribute override's.
func TestNewerTokensLeaveTheRoomItsSpace(t *testing.T) {
	s, signed := meeting(), map[string]string{"k": strings.Repeat("v", MaxAttributes-1)}
	for i := range 4000 {
		identity := fmt.Sprint(i)
		if join(s, identity, 10+2*i, nil) != accepted || decideAbout(s, identity, parse(`attributes {values {key: "k" value: "v"}}`)) != accepted {
			break
		}
		s.Add(s.Dismiss(s.lastID, signalpb.Leave_REASON_LEFT))
	}
	for i := range 4000 {
		newer := &clusterpb.Admission{Participant: &signalpb.Participant{Identity: fmt.Sprint(i), Attributes: signed}, Transport: transport(), IssuedUs: 1e15}
		if entries, refusal := s.Admit(secretOf(11+2*i), newer, 0); refusal == nil {
			s.Add(entries[0])
			s.Add(s.Dismiss(s.lastID, signalpb.Leave_REASON_LEFT))
		}
	}
	if sizeOfDecisions(s) > maxDecided+grantsReserve {
		t.Errorf("decisions take %d bytes", sizeOfDecisions(s))
	}
}

func TestTheSizeOfDecisionsFollowsEveryChange(t *testing.T) {
	s := meeting()
	check := func(after string) {
		if want := sizeOfDecisions(viaSnapshot(s)); sizeOfDecisions(s) != want {
			t.Fatalf("after %s the size is %d, and a snapshot's %d", after, sizeOfDecisions(s), want)
		}
	}
	for i, change := range []string{`attributes {values {key: "k" value: "v"}}`, `grants {publish: false}`, `attributes {values {key: "k"}}`} {
		if join(s, "ada", 10+i, nil) != accepted || decideAbout(s, "ada", parse(change)) != accepted || sizeOfDecisions(s) == 0 {
			t.Fatalf("%s is not counted", change)
		}
		check(change)
		s.Add(s.Dismiss(s.lastID, signalpb.Leave_REASON_LEFT))
		check("a departure")
	}
	decideAbout(s, "ada", parse(`leave {}`))
	check("a removal")
	decideAbout(s, "", parse(`end {}`))
	check("the end")
}
