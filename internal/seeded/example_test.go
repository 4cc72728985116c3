//go:build !race

package seeded_test

import (
	"fmt"
	"time"

	"github.com/lanternwork/lantern/internal/seeded"
)

func Example() {
	w := seeded.New(1, seeded.ShortBlocks)
	w.Run(5 * time.Second)
	w.Rooms[0].Owner().Kill()
	w.Finish()
	fmt.Println(w.Rooms[0].Claim.Cause, w.Err())
	// Output: CAUSE_FAILED <nil>
}
