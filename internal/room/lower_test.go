package room

import (
	"slices"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/proto/logpb"
)

func lowered(s *State) *State {
	log := &logpb.Log{Snapshot: must(proto.Marshal(s.Snapshot())), SnapshotPosition: s.Position()}
	log.Snapshot = must(Lower(log, rolesVersion, Evidence{}, 0)).Snapshot
	return must(Load(log))
}

// An older worker would copy such fields without keeping them true, and a newer one would then believe them.
func TestALoweredRoomsPeopleHaveNoFieldOfTheThirdVersion(t *testing.T) {
	const firstNewField = 50
	rapid.Check(t, func(t *rapid.T) {
		s := lowered(live(t).State).Snapshot()
		people := &logpb.State{Members: s.Members, Formers: slices.Concat(s.Formers, s.Decided)}
		must(0, protorange.Range(people.ProtoReflect(), func(at protopath.Values) error {
			if field := at.Index(-1).Step.FieldDescriptor(); field != nil && field.Number() >= firstNewField && field.ParentFile() == logpb.File_logpb_entry_proto {
				t.Errorf("%v is set", at.Path)
			}
			return nil
		}))
	})
}

func TestALoweredRoomKeepsItsDecisions(t *testing.T) {
	s := newStage(t)
	ann, issued := s.joins("ann", speaks, accepted), s.nowUs
	s.asks(admin, accepted, `attributes {participant: %d values {key: "role" value: "viewer"}}`, ann)
	bob := s.joins("bob", speaks, accepted)
	s.asks(admin, accepted, `grants {participant: %d publish: false}`, bob)
	s.joins("bob", "subscribe: true moderate: true", accepted)
	s.add(s.Dismiss(ann, 0))
	carol := s.joins("carol", speaks, accepted)
	s.asks(admin, accepted, `attributes {participant: %d values {key: "role" value: "viewer"}}`, carol)

	s.State = lowered(s.State)
	if override := s.Identified("bob").GetOverride(); override != nil && override.Change == nil {
		t.Errorf("the second version panics on %v", override)
	}
	for _, name := range []string{"ann", "carol"} {
		if f := s.lastStay(name); f.GetAdminAttributes()["role"] != "viewer" || f.GetAdminSetUs() < issued {
			t.Errorf("to the second version, the old token would undo the API's attribute: %v", f)
		}
	}
}

func TestDecisionsOutlastALoweringAndARaise(t *testing.T) {
	s := newStage(t)
	for i := range rememberedDepartures + 5 {
		s.formers = append(s.formers, &logpb.Former{Identity: strconv.Itoa(i), AdminAttributes: map[string]string{"role": "viewer"}})
	}
	s.add(s.Dismiss(s.joins("ann", speaks, accepted), 0))
	if s.former("3") == nil {
		t.Error("a decision is forgotten")
	}
}

// The first version logs no end. A newer worker would later end the meeting that everybody has joined since.
func TestARoomThatIsLoweredToTheFirstVersionInANewEraIsNoLongerInterrupted(t *testing.T) {
	s := must(Load(nil))
	s.Claim(&logpb.Claim{Epoch: 1})
	s.Add(Open(Version))
	s.Claim(&logpb.Claim{Epoch: uint64(FirstEpoch(1)), PreviousEpoch: 1})
	for version, want := range map[uint32]bool{1: false, rolesVersion: true} {
		log := &logpb.Log{Snapshot: must(proto.Marshal(s.Snapshot())), SnapshotPosition: s.Position()}
		log.Snapshot = must(Lower(log, version, Evidence{}, 0)).Snapshot
		if now := must(Load(log)); now.Interrupted() != want || now.Life().Follows(1) == want {
			t.Errorf("version %d: %v", version, now.Snapshot())
		}
	}
}
