//go:build !linux

package standstill

// startOnEachCore starts nothing, since only Linux can tie a process to a core.
func startOnEachCore() ([]*child, error) { return nil, nil }
