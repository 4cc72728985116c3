package restoring

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/knownbug"
	"github.com/lanternwork/lantern/internal/room/epochs"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/clusterpb"
	"github.com/lanternwork/lantern/proto/logpb"
)

// at returns a time in seconds, counted as eras are.
func at(seconds uint32) int64 { return epochs.StartOfEra(seconds).UnixMicro() }

func TestTheLaterRecordWins(t *testing.T) {
	backup, other := &logpb.Saved{Metadata: "backup"}, &logpb.Saved{Metadata: "other"}
	sound, emptied := &clusterpb.RestoreBasis{TakenUs: at(100)}, &clusterpb.RestoreBasis{TakenUs: at(100), LostUs: at(200), Emptied: true}
	oldDisks := &clusterpb.RestoreBasis{TakenUs: at(100), LostUs: at(200)}
	slowClock := &clusterpb.RestoreBasis{TakenUs: at(100), LostUs: at(50), Emptied: true}
	for name, c := range map[string]struct {
		basis              *clusterpb.RestoreBasis
		live               Live
		plain, withMissing Verdict
	}{
		"the same settings":                  {sound, Live{Saved: backup, DateUs: at(1)}, Same, Same},
		"older settings":                     {oldDisks, Live{Saved: other, DateUs: at(98)}, Take, Take},
		"a slow commit, in a sound shard":    {sound, Live{Saved: other, DateUs: at(98)}, Keep, Take},
		"settings that had yet to commit":    {sound, Live{Saved: other, DateUs: at(100) - 1}, Keep, Keep},
		"new settings by a slow clock":       {slowClock, Live{Saved: other, DateUs: at(60)}, Keep, Keep},
		"an older backup's by a slow clock":  {slowClock, Live{Saved: other, DateUs: at(60), Restored: true}, Take, Take},
		"a later backup's":                   {emptied, Live{Saved: other, DateUs: at(150), Restored: true}, Keep, Keep},
		"nothing, in a sound shard":          {sound, Live{}, LeaveOut, Take},
		"a deletion, in a sound shard":       {sound, Live{DateUs: at(300)}, LeaveOut, Take},
		"nothing, after a loss":              {emptied, Live{}, Take, Take},
		"a deletion before the backup":       {emptied, Live{DateUs: at(90)}, Take, Take},
		"a deletion before the loss":         {emptied, Live{DateUs: at(150)}, LeaveOut, Take},
		"a deletion since the loss":          {emptied, Live{DateUs: at(200)}, Keep, Keep},
		"a deletion since, by a slow clock":  {slowClock, Live{DateUs: at(60)}, Keep, Keep},
		"a deletion whose name was not kept": {emptied, Live{UnnamedUs: at(300)}, LeaveOut, Take},
	} {
		missing := proto.CloneOf(c.basis)
		missing.Missing = true
		if plain, withMissing := Settings(c.basis, backup, c.live), Settings(missing, backup, c.live); plain != c.plain || withMissing != c.withMissing {
			t.Errorf("against %s the verdict is %d, and with --missing %d", name, plain, withMissing)
		}
	}
}

func TestWhatHasBecomeOfABackupsShard(t *testing.T) {
	const week = uint32(Window / time.Second)
	source := &adminpb.BackupSource{Store: 1, Era: 10, Taken: timestamppb.New(epochs.StartOfEra(100))}
	shard := func(store uint64, era, age uint32, founded bool) *clusterpb.LeaderHeartbeat {
		return &clusterpb.LeaderHeartbeat{Store: store, Era: era, TimeUs: at(era + age), Founded: founded}
	}
	compared := func(s *clusterpb.LeaderHeartbeat, at uint32) *clusterpb.LeaderHeartbeat {
		s.Generation = at
		return s
	}
	type shards = []*clusterpb.LeaderHeartbeat
	for name, c := range map[string]struct {
		shards           shards
		lostUs           int64
		emptied, mayCome bool
	}{
		"nothing, in its first week":    {shards{shard(1, 10, 100, true)}, 0, false, true},
		"nothing, later":                {shards{shard(1, 10, week, true), shard(2, 20, week, true)}, 0, false, false},
		"founded again":                 {shards{shard(2, 20, week, true), shard(1, 200, 5, true)}, at(200), true, true},
		"founded again long ago":        {shards{shard(1, 200, week, true)}, at(200), false, false},
		"another era on old disks":      {shards{shard(1, 200, 5, false)}, at(100), false, true},
		"a new cluster":                 {shards{shard(2, 210, 5, true), shard(3, 200, 5, true)}, at(200), true, true},
		"old disks that just started":   {shards{compared(shard(1, 10, 2*week, true), 2*week)}, at(2 * week), false, true},
		"disks of an earlier era":       {shards{compared(shard(1, 5, 200, true), 200)}, at(100), false, true},
		"founded again by a slow clock": {shards{shard(1, 5, 5, true)}, at(5), true, true},
		"a power cut before the backup": {shards{compared(shard(1, 10, 2*week, true), 50)}, 0, false, false},
		"another shard was lost":        {shards{shard(1, 10, week, true), shard(2, 300, 5, false)}, at(300), false, true},
		"another shard is down":         {shards{shard(1, 10, week, true), nil}, 0, false, true},
	} {
		basis := Basis(source, c.shards, false)
		if basis.TakenUs != at(100) || basis.LostUs != c.lostUs || basis.Emptied != c.emptied || MayCome(c.shards) != c.mayCome {
			t.Errorf("%s: {%v}, and a restore may come: %t", name, basis, MayCome(c.shards))
		}
	}
	if basis := Basis(source, shards{nil, shard(2, 200, 5, true)}, false); basis != nil {
		t.Errorf("a shard that is down passes for {%v}", basis)
	}
}

func TestADatedRoomIsComparedByItsOwnDate(t *testing.T) {
	basis := &clusterpb.RestoreBasis{TakenUs: at(100)}
	open, locked := &logpb.Saved{Metadata: "open"}, &logpb.Saved{Metadata: "locked"}
	for name, c := range map[string]struct {
		setUs int64
		live  Live
		want  Verdict
	}{
		"a lock that took 5 s to commit":    {at(50), Live{Saved: locked, DateUs: at(95)}, Keep},
		"an old disk":                       {at(99), Live{Saved: locked, DateUs: at(99) - 1}, Take},
		"a date from a faster clock":        {at(900), Live{Saved: locked, DateUs: at(101)}, Keep},
		"the same settings, set earlier":    {at(50), Live{Saved: open, DateUs: at(20)}, Redate},
		"the same settings, and their date": {at(50), Live{Saved: open, DateUs: at(50)}, Same},
	} {
		backup := proto.CloneOf(open)
		backup.Timeline = &logpb.Timeline{SavedUs: c.setUs}
		if got := Settings(basis, backup, c.live); got != c.want {
			t.Errorf("against %s the verdict is %d", name, got)
		}
	}
}

// The backup is the last release's. After a power cut, a lock that took 5 s to commit looks like one from an old disk.
func TestAnUndatedBackupUndoesNoSlowCommitAfterAPowerCut(t *testing.T) {
	knownbug.Expect(t, "the lock is undone")
	basis := &clusterpb.RestoreBasis{TakenUs: at(100), LostUs: at(200)}
	if Settings(basis, &logpb.Saved{Metadata: "open"}, Live{Saved: &logpb.Saved{Metadata: "locked"}, DateUs: at(95)}) == Take {
		t.Error("the lock is undone")
	}
}

// The disks are from second 60 and the backup from second 100. The clock was slow when an operator began the era, and showed 70.
func TestWhatIsSetInANewEraIsLaterThanABackupWhateverTheClockSays(t *testing.T) {
	source := &adminpb.BackupSource{Store: 1, Era: 10, Taken: timestamppb.New(epochs.StartOfEra(100))}
	basis := Basis(source, []*clusterpb.LeaderHeartbeat{{Store: 1, Era: 40, Generation: 40, EraBeganUs: at(70), TimeUs: at(80)}}, true)
	backup, locked := &logpb.Saved{Metadata: "open", Timeline: &logpb.Timeline{SavedUs: at(90)}}, &logpb.Saved{Metadata: "locked"}
	for name, c := range map[string]struct {
		live Live
		want Verdict
	}{
		"a lock in the new era":     {Live{Saved: locked, DateUs: at(75)}, Keep},
		"a deletion in the new era": {Live{DateUs: at(75)}, Keep},
		"the old disk's settings":   {Live{Saved: locked, DateUs: at(55)}, Take},
	} {
		if got := Settings(basis, backup, c.live); got != c.want {
			t.Errorf("against %s the verdict is %d", name, got)
		}
	}
}

// The nodes just started on old disks, and their slow clock showed 70.
func TestALaterGenerationIsALossWhateverTheClockSays(t *testing.T) {
	source := &adminpb.BackupSource{Store: 1, Era: 10, Generation: 10, Taken: timestamppb.New(epochs.StartOfEra(100))}
	for name, c := range map[string]struct {
		era, generation uint32
		lostUs          int64
	}{
		"the backup's era":        {10, 70, at(70)},
		"an earlier era":          {5, 70, at(70)},
		"the backup's generation": {10, 10, 0},
	} {
		own := &clusterpb.LeaderHeartbeat{Store: 1, Era: c.era, Generation: c.generation, GenerationBeganUs: at(c.generation), TimeUs: at(120)}
		if got := Basis(source, []*clusterpb.LeaderHeartbeat{own}, false).GetLostUs(); got != c.lostUs {
			t.Errorf("in %s the loss is dated %d", name, got)
		}
	}
}

// Workers have kept the shard's clock right, and the era's number follows the nodes' fast one.
func TestADeletionInAStoreThatAFastClockHasFoundedOutranksABackup(t *testing.T) {
	source := &adminpb.BackupSource{Store: 1, Era: 10, Taken: timestamppb.New(epochs.StartOfEra(100))}
	basis := Basis(source, []*clusterpb.LeaderHeartbeat{{Store: 1, Era: 500, Generation: 500, Founded: true, EraBeganUs: at(200), TimeUs: at(220)}}, true)
	if got := Settings(basis, &logpb.Saved{}, Live{DateUs: at(210)}); got != Keep {
		t.Errorf("the verdict is %d", got)
	}
}

// The nodes started together at second 200, and had lost nothing. The room was deleted by mistake at second 300.
func TestARoomThatWasDeletedAfterAPowerCutComesBackIfTheOperatorAsks(t *testing.T) {
	knownbug.Expect(t, "it stays deleted")
	source := &adminpb.BackupSource{Store: 1, Era: 10, Taken: timestamppb.New(epochs.StartOfEra(100))}
	basis := Basis(source, []*clusterpb.LeaderHeartbeat{{Store: 1, Era: 10, Generation: 200, TimeUs: at(400)}}, true)
	if Settings(basis, &logpb.Saved{}, Live{DateUs: at(300)}) != Take {
		t.Error("it stays deleted")
	}
}
