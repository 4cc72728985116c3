package member

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/lanternwork/lantern/internal/disk"
)

// restoredFile asks for a new era. It goes once the node has joined.
const restoredFile = "restored"

// DeclareRestore has a store of one node begin a new era at its next start. That node
// serves as soon as it runs, so it can be told only through its data directory.
func DeclareRestore(path string) error {
	if _, err := os.Stat(filepath.Join(path, stampFile)); err != nil {
		return fmt.Errorf("--data must be the restored node's folder: %w", err)
	}
	data, err := openDataDir(path)
	if err != nil {
		return fmt.Errorf("the node must be stopped: %w", err)
	}
	defer data.close()
	return disk.Replace(filepath.Join(path, restoredFile), nil)
}

func (d *dataDir) declaredRestored() bool {
	_, err := os.Stat(filepath.Join(d.path, restoredFile))
	return err == nil
}

func (d *dataDir) clearRestored() error {
	if !d.declaredRestored() {
		return nil
	}
	if err := os.Remove(filepath.Join(d.path, restoredFile)); err != nil {
		return err
	}
	return disk.SyncDir(d.path)
}
