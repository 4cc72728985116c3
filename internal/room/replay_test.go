package room

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func TestALongTailDecodesInAnyOrder(t *testing.T) {
	log := &logpb.Log{First: 1}
	for i := range 300 {
		message := &signalpb.AppMessage{Topic: strconv.Itoa(i + 1), Data: make([]byte, 1000)}
		entry := &logpb.Entry{Event: &signalpb.Event{Kind: &signalpb.Event_Message{Message: message}}}
		log.Records = append(log.Records, &logpb.Record{Entry: must(proto.Marshal(entry))})
	}
	count, shown := 0, uint64(0)
	backwards := func(tasks []func()) {
		count = len(tasks)
		for _, task := range slices.Backward(tasks) {
			task()
		}
	}
	must(Replay(log, backwards, func(position uint64, event *signalpb.Event) {
		if shown++; position != shown || event.GetMessage().GetTopic() != strconv.FormatUint(shown, 10) {
			t.Fatalf("event %d is %q, at position %d", shown, event.GetMessage().GetTopic(), position)
		}
	}))
	if shown != 300 || count < 5 {
		t.Errorf("%d events from %d tasks", shown, count)
	}

	log.Records[199].Entry = []byte{0xff}
	if _, err := Load(log); err == nil || !strings.Contains(err.Error(), "position 200") {
		t.Errorf("a corrupt entry gave %v", err)
	}
}

// BenchmarkReplayAnExodus replays a room of 3,000 with cameras, which most have just left.
func BenchmarkReplayAnExodus(b *testing.B) {
	l := &life{State: must(Load(nil))}
	l.add(Open(Version))
	for i := range MaxParticipants {
		admission := &clusterpb.Admission{Participant: &signalpb.Participant{Identity: fmt.Sprint(i)}, Grants: &signalpb.Grants{Publish: true, Subscribe: true}, Transport: transport()}
		entries, _ := l.Admit(secretOf(i), admission)
		l.add(entries[0])
		id := l.lastID
		l.add(l.Request(id, 1, parse(fmt.Sprintf(publishCamera, "v"))))
		l.add(l.Request(id, 2, parse(`subscribe {track: 2}`)))
	}
	for _, m := range l.Members()[325:] {
		l.add(l.Dismiss(m.Participant.Id, signalpb.Leave_REASON_LEFT))
	}
	for b.Loop() {
		must(Load(&logpb.Log{First: 1, Records: l.log}))
	}
}
