//go:build linux

package cluster

// Rotation is a step of `lantern credentials rotate`.
type Rotation string

// The steps, in order.
const (
	AddKeys    Rotation = "add"
	UseKeys    Rotation = "use"
	RetireKeys Rotation = "retire"
)

// Rotate takes a step for the certificates and the sealing keys. The app keeps its key for tokens.
func (c *Cluster) Rotate(step Rotation) error {
	args := []string{c.binary, "credentials", "rotate", string(step), c.Path("credentials")}
	if step != UseKeys {
		args = append(args, "--only", "certificates,sealing")
	}
	if step == RetireKeys {
		args = append(args, "--store", c.storeFlag(0))
	}
	return run(c.command(c.Nodes[0].Name, args...))
}
