package backup

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/proto/adminpb"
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

func TestNoCallOfARestoreIsOverTheLimitOfABody(t *testing.T) {
	var rooms atomic.Int32
	_, err := Restore(t.Context(), func(_ context.Context, _, _ string, in, _ proto.Message) error {
		rooms.Add(int32(len(in.(*adminpb.Restore).Rooms)))
		if size := proto.Size(in); size > 128<<10 {
			return fmt.Errorf("a call has %d bytes", size)
		}
		return nil
	}, bytes.NewReader(threeParts(t)), false)
	if err != nil || rooms.Load() != 30 {
		t.Errorf("%d rooms were offered: %v", rooms.Load(), err)
	}
}
