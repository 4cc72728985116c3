package room

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestAChangeOfOneAttributeDoesNotRebuildTheOthers(t *testing.T) {
	who := &signalpb.Participant{Id: 1, Attributes: map[string]string{}}
	for i := range 1000 {
		who.Attributes[fmt.Sprint(i)] = "v"
	}
	s := Restore(&logpb.State{Members: []*logpb.Member{{Participant: who}}})
	change := &logpb.Entry{Event: &signalpb.Event{Actor: 1, Kind: &signalpb.Event_Attributes{
		Attributes: &signalpb.Attributes{Participant: 1, Values: map[string]string{"0": "w"}},
	}}}
	if count := testing.AllocsPerRun(5, func() { s.Add(change) }); count > 30 {
		t.Errorf("it allocates %v times", count)
	}
	if old, now := who.Attributes["0"], s.Member(1).Participant.Attributes["0"]; old != "v" || now != "w" {
		t.Errorf("the old participant has %q, and the new one %q", old, now)
	}
}

func TestAShallowCopyHasEveryField(t *testing.T) {
	who := &signalpb.Participant{Id: 1, Identity: "ada", Name: "Ada", Attributes: map[string]string{"k": "v"}, Grants: &signalpb.Grants{}}
	fields := who.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if !who.ProtoReflect().Has(fields.Get(i)) {
			t.Errorf("set %s here, and in shallowCopy", fields.Get(i).Name())
		}
	}
	if copied := shallowCopy(who); !proto.Equal(copied, who) {
		t.Errorf("the copy is %v", copied)
	}
}

// BenchmarkReplayAnExodus replays a room of 3,000 with cameras, which most have just left.
func BenchmarkReplayAnExodus(b *testing.B) {
	l := &randomLog{State: replay(nil)}
	l.add(Open(Version))
	for i := range MaxParticipants {
		admission := &clusterpb.Admission{Participant: &signalpb.Participant{Identity: fmt.Sprint(i)}, Grants: &signalpb.Grants{Publish: true, Subscribe: true}, Transport: transport()}
		entries, _ := l.Admit(secretOf(i), admission, 0)
		l.add(entries[0])
		id := l.lastID
		l.add(l.Request(id, 1, parse(fmt.Sprintf(publishCamera, "v"))))
		l.add(l.Request(id, 2, parse(`subscribe {track: 2}`)))
	}
	for _, m := range l.Members()[325:] {
		l.add(l.Dismiss(m.Participant.Id, signalpb.Leave_REASON_LEFT))
	}
	for b.Loop() {
		replay(&logpb.Log{First: 1, Records: l.log})
	}
}
