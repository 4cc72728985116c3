package room

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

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
