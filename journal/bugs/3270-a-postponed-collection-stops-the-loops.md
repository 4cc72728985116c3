# 3270: the collection after a takeover could stop a worker's loops

**Found by** reading the kernel's counters of [a cell on 35 machines](../where-the-time-goes.md#one-cell). The last release has it too.

**Showed as** gaps of 220 to 415 ms for the people of a healthy worker, 0.7 to 4 s after it had taken rooms. Five of that run's eight largest incidents began just as one machine's time in user space rose from half a core to three, and the packets that it sent fell by a third or more.
Its host withheld nothing then. We had blamed such gaps on the machines.

**Cause.** A worker [postpones collection during a takeover](../takeover.md). Afterwards it restored `GOGC` and then forced a collection. If the heap was past its goal by then, Go's pacer left it 64 KiB of room.
A goroutine that allocated within that room owed the same share of all the marking, so 16 KiB could cost it a quarter of the heap or more. Whether a loop was caught was a matter of chance.

**Our first guess was half wrong.** We thought that every allocation waited for the whole collection, but a loop that allocated 2,000 bytes at a time stood still for only 35 to 50 ms. Once the 64 KiB are used up, the pacer allows a tenth more heap.

**Fix.** The forced collection runs while the heap still has no goal, so nobody has to help it.

A trace of the collector then showed that nearly all of a worker's collections were forced. Every room that arrived cost one, which in a drain was one a second, at 0.4 to 1 s of CPU each for a heap of 150 MB.
A burst is now collected only if the heap is at least halfway to its goal.

| In turns | Before | After |
| --- | --- | --- |
| The longest standstill of a loop that allocates 16 KiB at a time, beside 8 million live objects on two cores, with the first change alone | 171, 167, 170 ms | 40, 40, 40 |
| `real-storm`, gap p99, with both | 445, 351, 361 | 357, 345, 365 |
| `real-kill`, gap p99, in eight runs | 282 to 379, median 317 | 285 to 413, median 343 |
| `crash-storm`, gap p99, in eight runs | 157 to 199, median 182 | 154 to 216, median 198 |

A ninth pair is left out, since its first run was void. Its second had 309 and 305. **These scenarios show no gain,** and their medians are a little worse, though within the spread. Their gaps end before the collection begins.

**Left.** A collection still takes every idle core for 100 to 350 ms. Where three workers and a tunnel share five cores, that slowed one machine's sending by a third, and gave 114 people gaps of up to 376 ms.

**Since then** the forced collection [has gone altogether](4152-successors-collect-together.md), and its tests with it. `memory.TestProcessesThatHadTheSameBurstGetDifferentGoals` checks that the heap's goal stays well ahead of it.
