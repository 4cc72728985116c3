package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lanternwork/lantern/internal/credentials"
)

// A node that joins needs new connections from the running ones.
func TestEmptiedCredentialFilesChangeNothing(t *testing.T) {
	t.Parallel()
	s, nodes := startLocal(t, 3, 0)
	workers := s.populate(2, 4)
	s.awaitVoters(3)
	dir := filepath.Join(filepath.Dir(nodes["s1"].cfg.Member.Data), "credentials", string(credentials.Store))
	for _, name := range []string{"identity.pem", "ca.pem"} {
		check(os.Truncate(filepath.Join(dir, name), 0))
	}
	defer keepChanging(t.Context(), workers...)()
	for _, n := range nodes {
		n.stop()
		s.awaitVoters(2)
		n.start(t)
		s.awaitVoters(3)
		s.awaitProgress(workers...)
	}
	s.checkAcknowledged(workers...)
}
