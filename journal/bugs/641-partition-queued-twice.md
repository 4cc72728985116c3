# 641: Two loops ran one partition

This bug was never released. It lived from a4024e3f to 9068c77c.

**Seen.** In `real-all-hands.yaml` the gap after a pause rose from 0.5 to 1.3 s. The run still passed. The successors' logs had panics, after each of which the room was claimed again.

**Cause.** A room's partitions start one by one. The first could ask its siblings for a keyframe before they had started, which put them in the run queue. Their own start then queued them again.
Two loops could run such a partition at once, which might have used a packet index twice, though no checker saw that happen.
Standbys exposed it, because their clients are heard from in a partition's first turn.

**Fix.** A partition is made as if it were having a turn, which is its owner's, and starting ends that turn.

**Why no test saw it.** The seeded simulation runs one goroutine, and the scenario for the race detector had no room large enough for two partitions. It has two now.

**Test.** `TestNoLoopTakesAPartitionThatItsOwnerStillHas`, which has a mutant.
