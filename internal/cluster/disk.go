package cluster

import (
	"errors"
	"os"
	"time"
)

// SaveDisk copies a store node's data for RollBackDisk. A node that runs is paused
// meanwhile, so that the copy is what a crash at that moment would have left.
func (p *Process) SaveDisk() error {
	if err := os.RemoveAll(p.savedDisk()); err != nil {
		return err
	}
	save := func() error { return os.CopyFS(p.savedDisk(), os.DirFS(p.Disk())) }
	if _, running := p.PID(); !running {
		return save()
	}
	if err := p.Pause(); err != nil {
		return err
	}
	time.Sleep(5 * time.Millisecond) // Writes that are under way finish first.
	return errors.Join(save(), p.Resume())
}

// EmptyDisk waits for a store node to exit, and erases its data.
func (p *Process) EmptyDisk() error {
	<-p.Exited()
	return errors.Join(os.RemoveAll(p.Disk()), os.Mkdir(p.Disk(), 0o700))
}

// RollBackDisk waits for a store node to exit, and gives it the data that SaveDisk copied.
func (p *Process) RollBackDisk() error {
	return errors.Join(p.EmptyDisk(), os.CopyFS(p.Disk(), os.DirFS(p.savedDisk())))
}

func (p *Process) savedDisk() string { return p.Disk() + ".saved" }
