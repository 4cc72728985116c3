package cluster

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
)

// DamageDisk spoils one file of a store node that is not running, and says how.
func (p *Process) DamageDisk(random *rand.Rand) (how string, err error) {
	var paths []string
	err = filepath.WalkDir(p.Disk(), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
			if filepath.Ext(path) == ".wal" { // Most of the data is here.
				paths = append(paths, path, path)
			}
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return "nothing", err
	}
	path := paths[random.IntN(len(paths))]
	data, err := os.ReadFile(path)
	// A log's file ends in space that is set aside, where damage would prove little.
	used := len(bytes.TrimRight(data, "\x00"))
	at := random.IntN(used + 1)
	switch kind := random.IntN(5); {
	case err != nil || kind == 0 || at == used:
		return "removed " + path, errors.Join(err, os.Remove(path))
	case kind == 1:
		return "truncated " + path, os.Truncate(path, int64(at))
	case kind == 2:
		how = "flipped a bit of "
		data[at] ^= 1 << random.IntN(8)
	case kind == 3:
		how = "zeroed a page of "
		clear(data[at&^4095 : min(at&^4095+4096, used)])
	default:
		how = "zeroed the end of "
		clear(data[at:used])
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return how, err
	}
	_, err = file.Write(data[:used])
	return how + path, errors.Join(err, file.Close())
}
