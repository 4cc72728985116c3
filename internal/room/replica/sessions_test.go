package replica

import (
	"testing"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/joining"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Older builds list no sessions at an end, name no meeting at a departure, and let a late copy of a join into the next meeting.
func TestASessionThatNamesNoMeetingIsNotTakenFromTheNext(t *testing.T) {
	secret := []byte("her secret")
	j := newJournal("r", nil, 1, 0)
	for _, entry := range []*logpb.Entry{room.End(signalpb.End_REASON_EMPTY), {
		Event:  &signalpb.Event{Kind: &signalpb.Event_Left{Left: &signalpb.Leave{Participant: 2}}},
		Detail: &logpb.Entry_Credentials{Credentials: &logpb.Credentials{SecretHash: joining.HashSecret(secret)}},
	}} {
		j.add(&logpb.Record{})
		j.index(entry)
	}
	for after, want := range []uint64{0, 2} {
		if _, end := j.Session(secret, 1, uint64(after), j.Last()); end != want {
			t.Errorf("from position %d her session ends at %d, want %d", after, end, want)
		}
	}
}
