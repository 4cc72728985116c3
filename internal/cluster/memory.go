package cluster

import (
	"errors"
	"os"
	"path/filepath"
)

// memory holds what the store nodes' machines keep through a crash of the process, as systemd's RuntimeDirectory does.
func (c *Cluster) memory() string { return filepath.Join("/dev/shm", filepath.Base(c.dir)) }

func (p *Process) memory() string { return filepath.Join(p.cluster.memory(), p.Name) }

// CutPower is Kill, after which a store node has lost its machine's memory too, and so has no proof of its disk.
// Unlike a real power cut, it spares the writes that were not synced.
func (p *Process) CutPower() error { return errors.Join(p.Kill(), os.RemoveAll(p.memory())) }
