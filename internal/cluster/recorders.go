package cluster

import (
	"path/filepath"
	"strings"

	"github.com/lanternwork/lantern/internal/credentials"
)

// Recordings returns the recorders' folder.
func (c *Cluster) Recordings() string { return filepath.Join(c.dir, "recordings") }

func (c *Cluster) recorderArguments(p *Process) []string {
	return []string{
		"recorder", "--name", p.Name, "--ops", p.Ops.String(), "--storage", c.Recordings(), "--capacity", "4",
		"--gateway", strings.Join(collect(c.Processes(Gateway), (*Process).URL), ","),
		"--token-keys", filepath.Join(c.Credentials(credentials.Admin), "token.keys"),
	}
}
