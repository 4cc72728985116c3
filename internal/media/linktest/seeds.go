package linktest

import (
	"flag"
	"fmt"
	"testing"
)

var seeds = flag.Uint64("seeds", 0, "how many seeds each seeded media test plays, if not its usual number")

// Seeds returns how many seeds to play: usual, unless the -seeds flag is given.
func Seeds(usual uint64) uint64 {
	if *seeds > 0 {
		return *seeds
	}
	return usual
}

// EachSeed runs a test for each of those seeds, side by side.
func EachSeed(t *testing.T, usual uint64, test func(t *testing.T, seed uint64)) {
	for seed := range Seeds(usual) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}
