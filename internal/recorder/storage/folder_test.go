package storage_test

import (
	"testing"

	"github.com/lanternwork/lantern/internal/recorder/storage"
	"github.com/lanternwork/lantern/internal/recorder/storage/storagetest"
)

// A bucket needs a server, so its turn comes in internal/e2e/recording.
func TestFolder(t *testing.T) { storagetest.Run(t, storage.Folder(t.TempDir())) }
