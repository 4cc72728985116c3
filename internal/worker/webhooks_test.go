package worker

import (
	"testing"
	"time"

	"github.com/lanternwork/lantern/proto/logpb"
)

func TestHistoryIsKeptFromTheFirstWebhookOwed(t *testing.T) {
	j := newJournal(&logpb.Log{First: 1, Records: make([]*logpb.Record, 100)})
	for i := range uint64(9) {
		j.trim(10*(i+1), time.Duration(i)*time.Minute, 30)
	}
	if j.first != 21 {
		t.Errorf("with position 30 owed, history starts at %d", j.first)
	}
	if j.trim(100, time.Hour, 0); j.first != 91 {
		t.Errorf("with nothing owed, history starts at %d", j.first)
	}
}
