package storage

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
)

// Check tries each right and each condition that Storage promises, and leaves nothing behind.
func Check(ctx context.Context, s Storage) error {
	return inScratch(ctx, s, func(name string) error {
		if err := checkConditions(ctx, s, name); err != nil {
			return err
		}
		if bucket, ok := s.(*Bucket); ok {
			return checkUploads(ctx, bucket, name+"-large")
		}
		return nil
	})
}

// CheckWritable fails unless a storage takes a file now.
func CheckWritable(ctx context.Context, s Storage) error {
	return inScratch(ctx, s, func(string) error { return nil })
}

// inScratch calls try with a new file, and then removes that file's folder.
func inScratch(ctx context.Context, s Storage, try func(name string) error) error {
	folder := ".check-" + rand.Text()
	if err := s.Create(ctx, folder+"/file", strings.NewReader("0"), 1); err != nil {
		return err
	}
	return cmp.Or(try(folder+"/file"), s.RemoveAll(ctx, folder))
}

func checkConditions(ctx context.Context, s Storage, name string) error {
	if err := refused("If-None-Match", s.Create(ctx, name, strings.NewReader("1"), 1)); err != nil {
		return err
	}
	var fresh error
	stale := s.Update(ctx, name, func([]byte) []byte {
		fresh = s.Update(ctx, name, func([]byte) []byte { return []byte("2") })
		return []byte("3")
	})
	if fresh != nil {
		return fmt.Errorf("it refuses a write whose If-Match holds, so a recording could not grow: %w", fresh)
	}
	return refused("If-Match", stale)
}

func checkUploads(ctx context.Context, b *Bucket, name string) error {
	switch err := b.upload(ctx, name, strings.NewReader("0"), 1); {
	case errors.Is(err, errNoUpload):
		slog.Error("no file of over 16 MiB can be made, so a longer recording will stay in its parts", "error", err)
		return nil
	case err != nil && !errors.Is(err, fs.ErrExist):
		return fmt.Errorf("it refuses a multipart upload with If-None-Match: %w", err)
	}
	return refused("If-None-Match on a multipart upload", b.upload(ctx, name, strings.NewReader("1"), 1))
}

// refused takes the outcome of a write whose condition did not hold.
func refused(condition string, outcome error) error {
	switch {
	case outcome == nil:
		return fmt.Errorf("it ignores %s, so a writer that was replaced could overwrite finished files", condition)
	case errors.Is(outcome, fs.ErrExist), errors.Is(outcome, fs.ErrNotExist): // In a folder, an overtaken writer has lost its draft.
		return nil
	}
	return fmt.Errorf("it does not support %s: %w", condition, outcome)
}
