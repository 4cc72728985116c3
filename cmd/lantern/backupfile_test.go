package main

import (
	"context"
	"io"
	"io/fs"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/recorder/storage"
)

// oneFile is a bucket that ignores conditions.
type oneFile struct {
	storage.Storage
	content []byte
	// answer is what a write returns once it has taken effect, and unreadable what any read does.
	answer, unreadable error
}

func (*oneFile) Location(name string) string { return name }

func (f *oneFile) Create(_ context.Context, _ string, content io.Reader, _ int64) error {
	f.content, _ = io.ReadAll(content)
	return f.answer
}

func (f *oneFile) Read(context.Context, string) ([]byte, error) {
	if f.unreadable == nil && f.content == nil {
		return nil, fs.ErrNotExist
	}
	return f.content, f.unreadable
}

func (f *oneFile) Size(ctx context.Context, name string) (int64, error) {
	content, err := f.Read(ctx, name)
	return int64(len(content)), err
}

func TestABackupReplacesNoFileAndKnowsItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		bucket oneFile
		want   string
	}{
		"a file is there":        {oneFile{content: []byte("good")}, "good"},
		"the answer is lost":     {oneFile{answer: fs.ErrExist}, "new"},
		"the key may only write": {oneFile{unreadable: fs.ErrPermission}, "new"},
	} {
		err := storeBackup(t.Context(), &c.bucket, "nightly", []byte("new"))
		refused := err != nil && strings.Contains(err.Error(), "replaces no file")
		if string(c.bucket.content) != c.want || refused != (c.want == "good") || !refused && err != nil {
			t.Errorf("if %s, the bucket has %q: %v", name, c.bucket.content, err)
		}
	}
}
