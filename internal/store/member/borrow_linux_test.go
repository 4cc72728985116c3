package member

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwork/lantern/internal/disk/disktest"
)

func TestTheMostCompleteLogOnAFullDiskGoesOn(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s := newStore(t, 3)
	full, others := s.nodes[0], s.nodes[1:]
	disktest.Mount(t, full.cfg.Data, 96<<20)
	t.Cleanup(func() { kill(full) })
	start(s.nodes...)
	s.found()
	s.write(10)
	era := s.era()

	// Only the full disk has the last writes.
	for _, emptied := range []int{1, 2} {
		s.await(s.nodes...)
		kill(others[1])
		s.write(10)
		kill(s.nodes...)
		for _, n := range others[:emptied] {
			must(t, os.Remove(filepath.Join(n.cfg.Data, stampFile)))
		}
		free := disktest.Fill(t, full.cfg.Data)
		start(s.nodes...)
		if emptied == 2 {
			s.recoverOnceUp(others...)
		}
		s.await(others...)
		if now := s.era(); (now != era) != (emptied == 2) {
			t.Errorf("with %d disks lost, era %d follows %d", emptied, now, era)
		}
		s.checkWhole(s.era(), others...)
		free()
	}
}

func TestANewDiskBesideAFullOneWaitsForAnOperator(t *testing.T) {
	if !disktest.MayMount(t) {
		return
	}
	s := newStore(t, 3)
	full, others := s.nodes[0], s.nodes[1:]
	disktest.Mount(t, full.cfg.Data, 96<<20)
	t.Cleanup(func() { kill(full) })
	start(s.nodes...)
	s.found()
	s.write(10)
	era := s.era()
	s.checkWhole(era, s.nodes...)
	kill(s.nodes...)
	others[1].setDisk("")
	disktest.Fill(t, full.cfg.Data)
	start(s.nodes...)
	s.awaitObstacle("`lantern recover --gone s3`")
	_, err := s.recover("s3")
	must(t, err)
	s.checkWhole(era, others...)
}
