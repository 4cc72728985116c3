//go:build !linux

package member

import (
	"os"
	"path/filepath"

	"github.com/lanternwork/lantern/internal/disk"
)

// privateFile has a path that only this process's user can read.
type privateFile struct{ dir string }

func (p *privateFile) path() string { return filepath.Join(p.dir, "pem") }

// replace keeps the path, where a reader finds either all of the old text or all of the new.
func (p *privateFile) replace(text []byte) (err error) {
	if p.dir == "" {
		if p.dir, err = os.MkdirTemp("", "lantern"); err != nil {
			return err
		}
	}
	return disk.Replace(p.path(), text)
}

func (p *privateFile) close() { _ = os.RemoveAll(p.dir) }
