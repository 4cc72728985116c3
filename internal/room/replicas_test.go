package room_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/internal/room"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/internal/room/replica"
	"github.com/lanternwork/lantern/proto/logpb"
)

// Whichever way a record reaches a replica, the state, the feeds and the size are the same.
func TestLoadingFollowingAndLeadingAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state, log, entries, snapshots := room.DrawLog(t)
		last := uint64(len(log))
		loaded := room.Must(replica.New(&logpb.Log{First: 1, Records: log}, nil, replica.InTurn))

		snapshot, saved := rapid.SampledFrom(snapshots).Draw(t, "snapshot"), &logpb.State{}
		_ = proto.Unmarshal(snapshot, saved)
		follower := room.Must(replica.New(&logpb.Log{Snapshot: snapshot, SnapshotPosition: saved.Position}, nil, replica.InTurn))
		if follower.Follow(&logpb.Log{First: saved.Position + 2}) == nil || follower.Backfill(0, log[:saved.Position]) == nil {
			t.Fatal("a replica takes records with a gap")
		}
		if err := errors.Join(follower.Follow(&logpb.Log{First: saved.Position + 1, Records: log[saved.Position:]}), follower.Backfill(1, log[:saved.Position])); err != nil {
			t.Fatal(err)
		}

		leader := room.Must(replica.New(nil, plainSealer{}, replica.InTurn))
		var writer *replica.Writer
		for i, entry := range entries {
			if entry == nil {
				_ = leader.Follow(&logpb.Log{First: uint64(i + 1), Records: log[i : i+1]})
				writer = room.Must(leader.Promote(epochs.Epoch(log[i].Claim.Epoch)))
			} else if err := writer.Propose(proto.CloneOf(entry), time.Duration(entry.TimeUs)*time.Microsecond); err != nil {
				t.Fatal(err)
			} else if _, err := leader.Promote(leader.State().Epoch()); !errors.Is(err, replica.ErrEpochUsed) {
				t.Fatalf("an epoch that has entries is promoted again: %v", err)
			}
		}

		if follower.SizeAfter(0) != loaded.SizeAfter(0) {
			t.Fatalf("a follower holds %d bytes of %d", follower.SizeAfter(0), loaded.SizeAfter(0))
		}
		for name, r := range map[string]*replica.Replica{"loaded": loaded, "following": follower, "leading": leader} {
			if !proto.Equal(r.State().Snapshot(), state.Snapshot()) {
				t.Fatalf("%s, the state is %v and not %v", name, r.State().Snapshot(), state.Snapshot())
			}
			for _, m := range state.Members() {
				id, reader := m.Participant.Id, room.ReaderOf(m)
				var want []uint64
				for position := m.JoinedAt + 1; position <= last; position++ {
					if event := room.Must(room.EventOf(position, log[position-1])); event != nil && reader.Sees(room.AudienceOf(event), position) {
						want = append(want, position)
					}
				}
				if got := slices.Collect(r.Feed(&reader, m.JoinedAt, last)); !slices.Equal(got, want) {
					t.Fatalf("%s, the feed of %d is %v and not %v", name, id, got, want)
				}
			}
		}
	})
}

type plainSealer struct{}

func (plainSealer) Seal(plain, _ []byte) []byte           { return plain }
func (plainSealer) Open(sealed, _ []byte) ([]byte, error) { return sealed, nil }

func TestAnySnapshotAndItsTailEqualAReplay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		state, log, entries, snapshots := room.DrawLog(t)
		if replay := room.Must(replica.Load(&logpb.Log{First: 1, Records: log})); !proto.Equal(replay.Snapshot(), state.Snapshot()) {
			t.Fatalf("the owner has %v, and a replay %v", state.Snapshot(), replay.Snapshot())
		}
		snapshot := rapid.SampledFrom(snapshots).Draw(t, "snapshot")
		var saved logpb.State
		_ = proto.Unmarshal(snapshot, &saved)
		position := saved.Position
		first := rapid.Uint64Range(1, uint64(len(log))).Draw(t, "first")
		loaded, err := replica.Load(&logpb.Log{Snapshot: snapshot, SnapshotPosition: position, First: first, Records: log[first-1:]})
		if hole := first > position+1; hole != (err != nil) || !hole && !proto.Equal(loaded.Snapshot(), state.Snapshot()) {
			t.Fatalf("a snapshot at %d and the records from %d give another state: %v", position, first, err)
		}
		for i, entry := range entries {
			logged := &logpb.Entry{}
			_ = proto.Unmarshal(log[i].Entry, logged)
			if entry != nil && !proto.Equal(entry, logged) {
				t.Fatalf("the state changed entry %d after it was added", i+1)
			}
		}
	})
}
