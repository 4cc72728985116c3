// Package storage keeps recordings in a folder or in an S3-compatible bucket.
package storage

import (
	"context"
	"io"
)

// Storage holds files under names with slashes. What a method has written by the time it returns nil survives a loss of power.
// Every write is safe to repeat. A file that is missing is fs.ErrNotExist.
type Storage interface {
	// Location returns where people can find a file or folder.
	Location(name string) string

	// Create makes a file, whole or not at all. If there is one it changes nothing, and returns fs.ErrExist.
	// If that file has the same bytes, it may return nil.
	Create(ctx context.Context, name string, content io.Reader, size int64) error
	// Replace sets the whole of a file that has only one writer.
	Replace(ctx context.Context, name string, content []byte) error
	// Update is Replace for a file that has several. It fails if another changes the file after edit
	// was shown it, however long the caller stands still. Edit gets nil for no file, and returns nil to change nothing.
	Update(ctx context.Context, name string, edit func(old []byte) []byte) error
	// Read and Size are for what one of those three wrote. Only Read is sure that a file is missing, since a proxy may answer for a bucket.
	Read(ctx context.Context, name string) ([]byte, error)
	Size(ctx context.Context, name string) (int64, error)

	// Append adds to a file that has offset bytes so far. A repeat may bring more or less, but no other byte for any place.
	Append(ctx context.Context, name string, offset int64, data []byte) error
	// CopyAppended writes the first size bytes of such a file to w, or fails.
	CopyAppended(ctx context.Context, w io.Writer, name string, size int64) error

	// Folders returns the names of those directly in a folder, in order.
	Folders(ctx context.Context, folder string) ([]string, error)
	// RemoveAll removes a folder, if it is there.
	RemoveAll(ctx context.Context, folder string) error
}
