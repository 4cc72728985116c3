package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/lanternwork/lantern/internal/backup"
	"github.com/lanternwork/lantern/internal/gateway/admin"
	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/proto/adminpb"
)

type backupCommand struct {
	To string `arg:"" help:"A new file, or s3://BUCKET/NAME. After a final slash, the file is named by the time."`

	adminFlags  `embed:""`
	bucketFlags `embed:""`
}

func (c *backupCommand) Run(ctx context.Context) error {
	if strings.HasSuffix(c.To, "/") {
		c.To += time.Now().UTC().Format("lantern-20060102T150405Z.backup")
	}
	folder, name, err := c.locate(c.To)
	if err != nil {
		return err
	}
	var file bytes.Buffer
	contents, err := backup.Write(ctx, c.call, &file)
	if err != nil {
		return err
	}
	if err := storeBackup(ctx, folder, name, file.Bytes()); err != nil {
		return err
	}
	if err := c.call(ctx, http.MethodPost, admin.BackupStoredPath, nil, new(adminpb.BackupStored)); err != nil {
		return fmt.Errorf("%s is stored, but the gateway could not be told, so its metric is old: %w", c.To, err)
	}
	return c.show(contents, func(row func(...any)) {
		row("Stored", folder.Location(name))
		showContents(row, contents)
	})
}

// storeBackup looks for the file first, since some buckets ignore the condition of a write. A key that may only write cannot look.
func storeBackup(ctx context.Context, folder storage.Storage, name string, content []byte) error {
	exists := fmt.Errorf("%s exists, and a backup replaces no file", folder.Location(name))
	if _, err := folder.Size(ctx, name); err == nil {
		return exists
	}
	if err := folder.Create(ctx, name, bytes.NewReader(content), int64(len(content))); !errors.Is(err, fs.ErrExist) {
		return err
	}
	if stored, _ := folder.Read(ctx, name); !bytes.Equal(stored, content) { // A try whose answer was lost may have written it.
		return exists
	}
	return nil
}

func showContents(row func(...any), contents *adminpb.BackupContents) {
	taken := contents.GetTaken().AsTime()
	row("Taken", fmt.Sprintf("%s, %v ago", taken.Format(time.RFC3339), max(time.Since(taken), 0).Round(time.Second)))
	row("Holds", fmt.Sprintf("%d saved rooms and %d removals", contents.GetSaved(), contents.GetRemovals()))
}

// locate returns the folder that has a file, and the file's name in it.
func (f *bucketFlags) locate(file string) (folder storage.Storage, name string, err error) {
	place, name := path.Split(file)
	if name == "" || place == "s3://" {
		return nil, "", fmt.Errorf("%q names no file", file)
	}
	if err := f.checkPlace(file); err != nil {
		return nil, "", err
	}
	folder, err = f.open(place)
	return folder, name, err
}

type restoreCommand struct {
	From    string `arg:"" help:"The file that 'lantern backup' made, or s3://BUCKET/NAME."`
	Missing bool   `help:"Bring back what is missing even from shards that have not lately lost their disks. Rooms that were deleted since the backup then return, unless that was after a loss."`

	adminFlags  `embed:""`
	bucketFlags `embed:""`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	folder, name, err := c.locate(c.From)
	if err != nil {
		return err
	}
	file, err := folder.Read(ctx, name)
	if err != nil {
		return err
	}
	contents, err := backup.Check(bytes.NewReader(file))
	if err != nil {
		return fmt.Errorf("nothing was restored from %s: %w", c.From, err)
	}
	restored, err := backup.Restore(ctx, c.call, bytes.NewReader(file), c.Missing)
	if err != nil {
		return fmt.Errorf("%w\nThe restore stopped after %d saved rooms. It is safe to run it again", err, restored.GetSaved())
	}
	restored.From = contents
	err = c.show(restored, func(row func(...any)) {
		showContents(row, contents)
		row("Brought back", fmt.Sprintf("%d saved rooms, and removals in %d rooms", restored.GetSaved(), restored.GetWithRemovals()))
		if kept := restored.GetKept(); len(kept) > 0 {
			row("Kept newer", someOf(kept)+", which have been changed or deleted since")
		}
		if left := restored.GetLeftOut(); len(left) > 0 {
			row("Left out", someOf(left)+", which may have been deleted since. --missing brings them back")
		}
		if !restored.GetLost() {
			row("Note", "No shard has lost all its disks since this backup, in the last 7 days. After such a loss, use a backup from before it")
		}
	})
	return cmp.Or(describeFailures(restored.GetFailed()), err)
}

// describeFailures returns nil if there are none.
func describeFailures(failed []*adminpb.RestoreFailure) error {
	if len(failed) == 0 {
		return nil
	}
	const named = 5
	lines := []error{fmt.Errorf("%d rooms were not restored in full, and --json lists them all. It is safe to run the restore again", len(failed))}
	for _, failure := range failed[:min(len(failed), named)] {
		lines = append(lines, fmt.Errorf("  %q: %s", failure.GetRoom(), failure.GetReason()))
	}
	return errors.Join(lines...)
}

// someOf counts rooms, and names the first few. --json lists them all.
func someOf(rooms []string) string {
	const named = 5
	return fmt.Sprintf("%d saved rooms, such as %q", len(rooms), rooms[:min(len(rooms), named)])
}
