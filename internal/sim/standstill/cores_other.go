//go:build !linux

package standstill

// Only Linux has controls, since only it can tie a process to a core.

func startOnEachCore() ([]*child, error) { return nil, nil }

func startInRealTime([]int, string, any) (*child, error) { return nil, nil }
