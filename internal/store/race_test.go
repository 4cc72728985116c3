//go:build race

package store

// heapBallast makes collections rare. Under the race detector one can hold up a goroutine
// that allocates for half a second, and the store rightly fails a fake worker that is silent for so long.
var heapBallast = make([]byte, 128<<20) //nolint:unused // It need only stay alive.
