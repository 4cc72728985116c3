# 1742. A gateway in half of a large fleet misjudged a partition

**Found by** the model that built [witnesses](../witnesses.md), from the arithmetic of its sample.

**Showed as** a gateway in the smaller part that said that the store had no quorum, and stayed ready.

**Cause.** It went by 64 workers, however close their count was.

**Fix.** If the count is within three standard deviations of even, it dials the rest of the fleet. Those dials are paced, since an overloaded fleet can look the same.
We first meant to hold the verdict until then. But the loss of a zone is often that close too, and in a store outage refusals must come within a second. So it refuses meanwhile, and says only that it cannot reach the store.

**Tests.** `TestAGatewayInALargeMinorityIsNotMisledByItsSample` was marked as failing. `TestAGatewayInABareMajorityRefusesInTimeAndThenCountsTheFleet` has the other side.

**Cost.** While it lacks the store and about a third to two thirds of the workers, a gateway links to every worker. With 300 it turns unready up to 1.7 s later than a small fleet's would. About one sample in 700 of an even split still misleads.
