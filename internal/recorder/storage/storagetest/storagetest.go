// Package storagetest checks that a Storage does what recorders rely on.
package storagetest

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/lanternwork/lantern/internal/recorder/storage"
)

// Run uses the folder "test".
func Run(t *testing.T, s storage.Storage) {
	ctx := t.Context()
	expect := func(what string, got, want error) {
		t.Helper()
		if !errors.Is(got, want) {
			t.Fatalf("%s: got %v, want %v", what, got, want)
		}
	}
	holds := func(name, want string) {
		t.Helper()
		if got, err := s.Read(ctx, name); string(got) != want || err != nil {
			t.Fatalf("%s has %q, want %q: %v", name, got, want, err)
		}
	}
	expect("a check", storage.Check(ctx, s), nil)

	if s.Create(ctx, "test/a/final", strings.NewReader("cut"), 5) == nil {
		t.Fatal("made a file from too few bytes")
	}
	_, err := s.Size(ctx, "test/a/final")
	expect("the size of no file", err, fs.ErrNotExist)
	expect("a new file", s.Create(ctx, "test/a/final", strings.NewReader("first"), 5), nil)
	expect("the same again", s.Create(ctx, "test/a/final", strings.NewReader("later"), 5), fs.ErrExist)
	holds("test/a/final", "first")

	for _, news := range []string{"one", "two"} { // Without a file, and with one.
		if s.Update(ctx, "test/list", func([]byte) []byte {
			expect("the update that overtakes", s.Update(ctx, "test/list", func([]byte) []byte { return []byte(news) }), nil)
			return []byte("stale")
		}) == nil {
			t.Fatal("an update that was overtaken succeeded")
		}
		holds("test/list", news)
	}

	var want, got strings.Builder
	for i := range 40 {
		piece := strings.Repeat(string(rune('a'+i)), i+1)
		for range 1 + i%2 {
			expect("an append", s.Append(ctx, "test/b/growing", int64(want.Len()), []byte(piece)), nil)
		}
		want.WriteString(piece)
	}
	size := int64(want.Len())
	expect("an append that no manifest lists", s.Append(ctx, "test/b/growing", size, []byte("late")), nil)
	expect("a copy", s.CopyAppended(ctx, &got, "test/b/growing", size), nil)
	if got.String() != want.String() {
		t.Fatalf("the appended file has %q", &got)
	}
	expect("a copy of more than there is", s.CopyAppended(ctx, &got, "test/b/growing", size+5), io.ErrUnexpectedEOF)

	// The second is a dead writer's, and lands after its successor's.
	for _, span := range [][2]int{{0, 4}, {0, 2}, {2, 5}, {4, 7}} {
		expect("an append that overlaps", s.Append(ctx, "test/b/overlapped", int64(span[0]), []byte("abcdefg"[span[0]:span[1]])), nil)
	}
	got.Reset()
	expect("a copy", s.CopyAppended(ctx, &got, "test/b/overlapped", 6), nil)
	if got.String() != "abcdef" {
		t.Fatalf("the overlapped file has %q", &got)
	}

	if folders, err := s.Folders(ctx, "test"); !slices.Equal(folders, []string{"a", "b"}) {
		t.Fatalf("the folders are %q: %v", folders, err)
	}
	for range 2 {
		expect("a removal", s.RemoveAll(ctx, "test/a"), nil)
	}
	_, err = s.Read(ctx, "test/a/final")
	expect("a removed file", err, fs.ErrNotExist)
	holds("test/list", "two")
}
