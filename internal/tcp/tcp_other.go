//go:build !linux

package tcp

func setMaxSegment(int, int) error { return nil }

func delayAcks(int) error { return nil }

func setMaxUnsent(int, int) error { return nil }
