package backup

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
	"github.com/lanternwork/lantern/proto/signalpb"
)

// threeParts is a backup whose second part met an outage first.
func threeParts(t *testing.T) []byte {
	calls, file := 0, new(bytes.Buffer)
	_, err := Write(t.Context(), func(_ context.Context, _, _ string, _, out proto.Message) error {
		calls++
		if calls == 2 {
			return &admin.Error{Status: http.StatusServiceUnavailable}
		}
		part := out.(*adminpb.BackupPart)
		part.Source = &adminpb.BackupSource{Taken: timestamppb.New(time.Unix(1, 0))}
		for i := range 10 {
			part.Rooms = append(part.Rooms, &adminpb.BackupRoom{Name: fmt.Sprint(calls, "-", i), Saved: &adminpb.SavedRoom{Metadata: strings.Repeat("\x01", 16<<10)}})
		}
		if calls < 4 {
			part.NextPage = "next"
		}
		return nil
	}, file)
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestEveryCutAndEveryChangedByteIsRefused(t *testing.T) {
	file := threeParts(t)
	if contents, err := Check(bytes.NewReader(file)); err != nil || contents.Saved != 30 {
		t.Fatalf("the whole file has {%v}: %v", contents, err)
	}
	const unchecked = 10 // The end of gzip's header has a time, and says nothing of the contents.
	for i := range file {
		if _, err := Check(bytes.NewReader(file[:i])); err == nil {
			t.Fatalf("its first %d of %d bytes pass", i, len(file))
		}
		damaged := bytes.Clone(file)
		damaged[i] ^= 0x01
		if contents, err := Check(bytes.NewReader(damaged)); err == nil && i >= unchecked && contents.Saved != 30 {
			t.Fatalf("with byte %d changed it has {%v}", i, contents)
		}
	}
	for name, other := range map[string][]byte{"a file twice over": append(bytes.Clone(file), file...), "text": []byte("name,locked\nboard,true\n")} {
		if _, err := Check(bytes.NewReader(other)); err == nil {
			t.Errorf("%s passes", name)
		}
	}
}

// fileOf returns a backup with one part.
func fileOf(t *testing.T, rooms ...*adminpb.BackupRoom) []byte {
	file := new(bytes.Buffer)
	_, err := Write(t.Context(), func(_ context.Context, _, _ string, _, out proto.Message) error {
		part := out.(*adminpb.BackupPart)
		part.Source, part.Rooms = &adminpb.BackupSource{Taken: timestamppb.Now()}, rooms
		return nil
	}, file)
	if err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestNoCallOfARestoreIsOverTheLimitOfABody(t *testing.T) {
	policy := &signalpb.Policy{Locked: new(false), WaitingRoom: new(false), MaxParticipants: new(uint32(0)), EmptyTimeout: new(uint32(1)), ArrivalTimeout: new(uint32(1))}
	short := slices.Repeat([]*adminpb.BackupRoom{{Name: "a", Saved: &adminpb.SavedRoom{Policy: policy, ExpectedSize: 1}}}, 3000)
	for want, file := range map[int32][]byte{30: threeParts(t), 3000: fileOf(t, short...)} {
		var rooms atomic.Int32
		_, err := Restore(t.Context(), func(_ context.Context, _, _ string, in, _ proto.Message) error {
			rooms.Add(int32(len(in.(*adminpb.Restore).Rooms)))
			if body, _ := protojson.Marshal(in); len(body) > 128<<10 {
				return fmt.Errorf("a call has %d bytes", len(body))
			}
			return nil
		}, bytes.NewReader(file), false)
		if err != nil || rooms.Load() != want {
			t.Errorf("%d of %d rooms were offered: %v", rooms.Load(), want, err)
		}
	}
}

func TestARestoreGoesOnPastRoomsThatFailAndNamesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rooms []*adminpb.BackupRoom
		for _, name := range []string{"full", "stuck", "late", "sound"} {
			rooms = append(rooms, &adminpb.BackupRoom{Name: name, Saved: new(adminpb.SavedRoom)})
		}
		began, tries := time.Now(), map[string]int{}
		restored, err := Restore(t.Context(), func(_ context.Context, _, _ string, in, out proto.Message) error {
			answer := out.(*adminpb.Restored)
			for _, room := range in.(*adminpb.Restore).Rooms {
				tries[room.Name]++
				if room.Name == "sound" || room.Name == "late" && time.Since(began) > retryFor/2 {
					answer.Saved++
				} else {
					answer.Failed = append(answer.Failed, &adminpb.RestoreFailure{Room: room.Name, Temporary: room.Name != "full"})
				}
			}
			return nil
		}, bytes.NewReader(fileOf(t, rooms...)), false)
		failed := restored.Failed
		if err != nil || restored.Saved != 2 || len(failed) != 2 || failed[0].Room != "full" || failed[1].Room != "stuck" || tries["full"]+tries["sound"] != 2 {
			t.Errorf("after the tries %v it has {%v}: %v", tries, restored, err)
		}
	})
}

func TestASmallFileThatClaimsAHugePartTakesLittleMemory(t *testing.T) {
	const emptyRoom = "\x12\x00"
	for name, part := range map[string][]byte{
		"only its length": binary.AppendUvarint(nil, 1<<30-1),
		"empty rooms":     append(binary.AppendUvarint(nil, 1<<20), strings.Repeat(emptyRoom, 1<<19)...),
	} {
		var file bytes.Buffer
		packed := gzip.NewWriter(&file)
		if _, err := packed.Write(append([]byte(magic), part...)); err != nil || packed.Close() != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Check(&file)
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 8<<20 {
			t.Errorf("a part with %s takes %d MiB: %v", name, taken>>20, err)
		}
	}
}
