//go:build !linux

package tcp

func setMaxSegment(int, int) error { return nil }
