package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Recordings are private, and a web server in the recorder's group can read them.
const fileMode, folderMode = 0o640, 0o750

// Folder is the absolute path of a folder, on a file system that has hard links.
type Folder string

// Location implements Storage.
func (f Folder) Location(name string) string { return filepath.Join(string(f), name) }

// Create implements Storage.
func (f Folder) Create(_ context.Context, name string, content io.Reader, size int64) error {
	d, err := newDraft(f.Location(name))
	if err != nil {
		return err
	}
	defer d.discard()
	return d.publish(content, size, os.Link) // Unlike a rename, a link replaces nothing.
}

// Replace implements Storage.
func (f Folder) Replace(_ context.Context, name string, content []byte) error {
	d, err := newDraft(f.Location(name))
	if err != nil {
		return err
	}
	defer d.discard()
	return d.publish(bytes.NewReader(content), int64(len(content)), os.Rename)
}

// Update implements Storage. A lock would stay with a writer that stands still. So each writer makes
// its draft, removes all others, and only then reads the file. One that has been overtaken has no draft to rename.
func (f Folder) Update(_ context.Context, name string, edit func(old []byte) []byte) error {
	d, err := newDraft(f.Location(name))
	if err != nil {
		return err
	}
	defer d.discard()
	if err := d.removeRivals(); err != nil {
		return err
	}
	old, err := os.ReadFile(d.target)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	content := edit(old)
	if content == nil {
		return nil
	}
	return d.publish(bytes.NewReader(content), int64(len(content)), os.Rename)
}

// Read implements Storage.
func (f Folder) Read(_ context.Context, name string) ([]byte, error) {
	return os.ReadFile(f.Location(name))
}

// Size implements Storage. The file's writer may have died before its name was safe.
func (f Folder) Size(_ context.Context, name string) (int64, error) {
	info, err := os.Stat(f.Location(name))
	if err != nil {
		return 0, err
	}
	return info.Size(), syncFolder(filepath.Dir(f.Location(name)))
}

// Append implements Storage. The file grows in place, so that a player can open it at any time.
func (f Folder) Append(_ context.Context, name string, offset int64, data []byte) (err error) {
	var file *os.File
	if offset == 0 {
		file, err = create(f.Location(name))
	} else {
		file, err = os.OpenFile(f.Location(name), os.O_WRONLY, 0)
	}
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	if err = cmp.Or(err, file.Sync(), file.Close()); err != nil || offset != 0 {
		return err
	}
	return syncFolder(filepath.Dir(file.Name()))
}

// CopyAppended implements Storage.
func (f Folder) CopyAppended(_ context.Context, w io.Writer, name string, size int64) error {
	file, err := os.Open(f.Location(name))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return copyExactly(w, file, size)
}

// copyExactly never returns io.EOF, which the reader of a pipe would take for success.
func copyExactly(w io.Writer, r io.Reader, size int64) error {
	_, err := io.CopyN(w, r, size)
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// Folders implements Storage.
func (f Folder) Folders(_ context.Context, folder string) (names []string, err error) {
	entries, err := os.ReadDir(f.Location(folder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// RemoveAll implements Storage.
func (f Folder) RemoveAll(_ context.Context, folder string) error {
	return os.RemoveAll(f.Location(folder))
}

// draft is a hidden file that gets its target's name once it is whole.
type draft struct {
	*os.File
	target string
}

func draftPrefix(target string) string { return "." + filepath.Base(target) + ".draft-" }

func newDraft(target string) (draft, error) {
	file, err := create(filepath.Join(filepath.Dir(target), draftPrefix(target)+rand.Text()))
	return draft{file, target}, err
}

func (d draft) publish(content io.Reader, size int64, name func(draft, target string) error) error {
	if err := cmp.Or(copyExactly(d.File, content, size), d.Sync()); err != nil {
		return err
	}
	if err := name(d.Name(), d.target); err != nil {
		return err
	}
	// Writers that died have left their drafts, and those that live have lost.
	return cmp.Or(d.removeRivals(), syncFolder(filepath.Dir(d.target)))
}

func (d draft) removeRivals() error {
	folder := filepath.Dir(d.target)
	entries, err := os.ReadDir(folder)
	for _, entry := range entries {
		if rival := filepath.Join(folder, entry.Name()); strings.HasPrefix(entry.Name(), draftPrefix(d.target)) && rival != d.Name() {
			err = cmp.Or(err, os.RemoveAll(rival))
		}
	}
	return err
}

func (d draft) discard() { _, _ = d.Close(), os.Remove(d.Name()) }

func create(path string) (*os.File, error) {
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE, fileMode)
}

// makeFolder is os.MkdirAll that survives a loss of power.
func makeFolder(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, folderMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncFolder(filepath.Dir(path))
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(folder.Sync(), folder.Close())
}
