package member

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// privateFile has a path that only this process can use. It lives in memory, so a key in it reaches no disk.
type privateFile struct{ file *os.File }

func (p *privateFile) path() string { return fmt.Sprint("/proc/self/fd/", p.file.Fd()) }

// replace keeps the path, where a reader finds either all of the old text or all of the new.
func (p *privateFile) replace(text []byte) error {
	fd, err := unix.MemfdCreate("lantern", unix.MFD_CLOEXEC)
	if err != nil {
		return err
	}
	fresh := os.NewFile(uintptr(fd), "memfd")
	if _, err = fresh.Write(text); err == nil && p.file == nil {
		p.file = fresh
		return nil
	}
	defer fresh.Close()
	if err != nil {
		return err
	}
	return unix.Dup3(fd, int(p.file.Fd()), unix.O_CLOEXEC)
}

func (p *privateFile) close() { _ = p.file.Close() }
