# 280. The measure of standstills had a blind spot

**Found by** a model that reviewed the checkers, when `TestOnlyTheTimeSinceTheWatchBeganCounts` failed in its run.

**Showed as** `a stop of 300ms measured 0s`, in 15 of 400 runs on busy cores. A test of real processes could likewise have been charged for a true standstill.

**Cause.** The idle process read the clock afresh at the start of each nap. A stop that came while it answered, or read its container's counters, fell between two naps.

**Fix.** Each nap is measured from the last reading of the clock.

**Test.** The same one, which then passed 400 of 400 runs.

**Cost.** None.
