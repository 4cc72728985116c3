package room

import (
	"testing"

	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// Older builds list no stays at an end, name no meeting at a departure, and let a late copy of a join into the next meeting.
func TestAStayThatNamesNoMeetingIsNotTakenFromTheNext(t *testing.T) {
	secret := []byte("her secret")
	j := newJournal("r", nil, 1, 0)
	for _, entry := range []*logpb.Entry{End(signalpb.End_REASON_EMPTY), {
		Event:  &signalpb.Event{Kind: &signalpb.Event_Left{Left: &signalpb.Leave{Participant: 2}}},
		Detail: &logpb.Entry_Credentials{Credentials: &logpb.Credentials{SecretHash: HashSecret(secret)}},
	}} {
		j.add(&logpb.Record{})
		j.index(entry)
	}
	for after, want := range []uint64{0, 2} {
		if _, end := j.Stay(secret, 1, uint64(after), j.Last()); end != want {
			t.Errorf("from position %d her stay ends at %d, want %d", after, end, want)
		}
	}
}
