package replica

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestALongTailDecodesInAnyOrder(t *testing.T) {
	log := &logpb.Log{First: 1}
	for i := range 300 {
		metadata := &signalpb.Event_Metadata{Metadata: &signalpb.Metadata{Value: strconv.Itoa(i + 1)}}
		entry := &logpb.Entry{Event: &signalpb.Event{Kind: metadata}, Detail: &logpb.Entry_SealedMessage{SealedMessage: make([]byte, 1000)}}
		log.Records = append(log.Records, &logpb.Record{Entry: must(proto.Marshal(entry))})
	}
	count := 0
	backwards := func(tasks []func()) {
		count = len(tasks)
		for _, task := range slices.Backward(tasks) {
			task()
		}
	}
	if r := must(New(log, nil, backwards)); r.State().RosterHead().Metadata != "300" || r.State().Position() != 300 || count < 5 {
		t.Errorf("%d tasks end with entry %s at position %d", count, r.State().RosterHead().Metadata, r.State().Position())
	}

	log.Records[199].Entry = []byte{0xff}
	if _, err := Load(log); err == nil || !strings.Contains(err.Error(), "position 200") {
		t.Errorf("a corrupt entry gave %v", err)
	}
}

func TestEntriesThatGoTogetherLeaveInOneAppend(t *testing.T) {
	claim := &logpb.Claim{Epoch: 1}
	w := must(must(New(&logpb.Log{First: 1, Claim: claim, Records: []*logpb.Record{{Claim: claim}}}, nil, InTurn)).Promote(1))
	propose := func() { must(0, w.Propose(room.Open(room.Version), 0)) }
	propose()
	w.Together(func() { propose(); propose(); propose() })
	propose()
	for _, want := range []int{1, 3, 1} {
		if entries := w.Unsent(1).Entries; len(entries) != want {
			t.Errorf("an append has %d entries, want %d", len(entries), want)
		}
	}
}
