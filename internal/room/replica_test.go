package room

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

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
	if r := must(NewReplica(log, nil, backwards)); r.State().metadata != "300" || r.State().Position() != 300 || count < 5 {
		t.Errorf("%d tasks end with entry %s at position %d", count, r.State().metadata, r.State().Position())
	}

	log.Records[199].Entry = []byte{0xff}
	if _, err := Load(log); err == nil || !strings.Contains(err.Error(), "position 200") {
		t.Errorf("a corrupt entry gave %v", err)
	}
}

// Whichever way a record reaches a replica, the state, the feeds and the size are the same.
func TestLoadingFollowingAndLeadingAgree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l := live(t)
		last := uint64(len(l.log))
		loaded := must(NewReplica(&logpb.Log{First: 1, Records: l.log}, nil, InTurn))

		snapshot, saved := rapid.SampledFrom(l.snapshots).Draw(t, "snapshot"), &logpb.State{}
		_ = proto.Unmarshal(snapshot, saved)
		follower := must(NewReplica(&logpb.Log{Snapshot: snapshot, SnapshotPosition: saved.Position}, nil, InTurn))
		if follower.Follow(&logpb.Log{First: saved.Position + 2}) == nil || follower.Backfill(0, l.log[:saved.Position]) == nil {
			t.Fatal("a replica takes records with a gap")
		}
		if err := errors.Join(follower.Follow(&logpb.Log{First: saved.Position + 1, Records: l.log[saved.Position:]}), follower.Backfill(1, l.log[:saved.Position])); err != nil {
			t.Fatal(err)
		}

		leader := must(NewReplica(nil, plainSealer{}, InTurn))
		var writer *Writer
		for i, entry := range l.entries {
			if entry == nil {
				_ = leader.Follow(&logpb.Log{First: uint64(i + 1), Records: l.log[i : i+1]})
				writer = must(leader.Promote(Epoch(l.log[i].Claim.Epoch)))
			} else if err := writer.Propose(proto.CloneOf(entry), time.Duration(entry.TimeUs)*time.Microsecond); err != nil {
				t.Fatal(err)
			} else if _, err := leader.Promote(leader.state.epoch); !errors.Is(err, ErrEpochUsed) {
				t.Fatalf("an epoch that has entries is promoted again: %v", err)
			}
		}

		if follower.SizeAfter(0) != loaded.SizeAfter(0) {
			t.Fatalf("a follower holds %d bytes of %d", follower.SizeAfter(0), loaded.SizeAfter(0))
		}
		for name, r := range map[string]*Replica{"loaded": loaded, "following": follower, "leading": leader} {
			if !proto.Equal(r.State().Snapshot(), l.Snapshot()) {
				t.Fatalf("%s, the state is %v and not %v", name, r.State().Snapshot(), l.Snapshot())
			}
			for _, m := range l.Members() {
				id, reader := m.Participant.Id, ReaderOf(m)
				var want []uint64
				for position := m.JoinedAt + 1; position <= last; position++ {
					if event := must(EventOf(position, l.log[position-1])); reader.Sees(shown(event), position) {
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

func shown(event *signalpb.Event) *Record {
	return &Record{Shown: event != nil, Audience: AudienceOf(event)}
}

type plainSealer struct{}

func (plainSealer) Seal(plain, _ []byte) []byte           { return plain }
func (plainSealer) Open(sealed, _ []byte) ([]byte, error) { return sealed, nil }

func TestUpdatesKeepACopyOfTheRosterExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		l, r := live(t), must(NewReplica(nil, nil, InTurn))
		// One copy is updated often and the other seldom.
		copies, versions := [2]map[uint32][]byte{{}, {}}, [2]RosterVersion{}
		for i := range l.log {
			_ = r.Follow(&logpb.Log{First: uint64(i + 1), Records: l.log[i : i+1]})
			for c, every := range []int{2, 40} {
				if i%every != 0 {
					continue
				}
				update, version := r.State().RosterUpdate(versions[c])
				if versions[c] = version; update.Whole {
					clear(copies[c])
				}
				for _, id := range update.Removed {
					delete(copies[c], id)
				}
				for _, item := range update.Items {
					copies[c][item.Id] = item.Encoded
				}
				roster := r.State().RosterHead()
				for _, id := range slices.Sorted(maps.Keys(copies[c])) {
					_ = proto.UnmarshalOptions{Merge: true}.Unmarshal(copies[c][id], roster)
				}
				if !proto.Equal(roster, r.State().Roster()) {
					t.Fatalf("the copy is %v, and the roster %v", roster, r.State().Roster())
				}
			}
		}
	})
}

// BenchmarkReplayAnExodus replays a room of 3,000 with cameras, which most have just left.
func BenchmarkReplayAnExodus(b *testing.B) {
	l := &life{State: must(Load(nil))}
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
		must(Load(&logpb.Log{First: 1, Records: l.log}))
	}
}
