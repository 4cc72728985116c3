# Loading a shard's rooms

## The problem

When all of a shard's nodes restarted at its peak, it served nothing for 9 to 27 s. A node votes after a second, and the rest was the replay of
about a gigabyte of batches on one core. Each record is for another of 40,000 rooms than the last, so applying one mostly waits for memory.

## Options

| Option | Result |
| --- | --- |
| Write the table to the disk from time to time | Not built. It is a second stored format, with its own damage and its own writes at the peak |
| Load a room only when it is asked for | Not built. Every room is asked for within a second, and finding a room's records takes a pass over the log anyway |
| **Divide the rooms among the cores** | Built: `roomlog/load.go`. Nothing that is stored changes |

A load reads one round of batches, at first of 4 MB, while the last is applied. The cores first expand the batches and sort their operations by a hash of the room's name, and
then each applies its own rooms' operations to a table of its own. Only the list of recent claims and deletions depends on the order among rooms, and it is
merged after each round. Both ways share the code that reads and applies an operation, and the tests demand that they give equal tables, field by field.

## What it gave

`BenchmarkWholeRestart -store.for 70s` kills three nodes and one of 300 workers, under 200,000 changes a second. All ran on one idle 32-core machine, with
the log in the page cache and six threads for each node. Commits 90a92134 and 9efecc41 took turns. Times are seconds from the nodes' start.

| | Before | After |
| --- | --- | --- |
| The first change is acknowledged | 12.3, 12.5, 11.7 | 4.1, 3.9, 4.9 |
| The dead worker's rooms have new owners | 16.7, 15.1, 14.5 | 6.9, 6.8, 7.7 |

That missed the target of 3 s, so we profiled the rest.

## The three seconds before a takeover

We had guessed that the new leader was waiting for workers to dial. It is the [guard](../docs/placement.md#verdicts) after an outage: for 3 s, a silent worker is failed only if gateways have lost it too.
Real gateways report a dead worker at once, and in the audit its rooms moved 300 to 450 ms after the first commit. The benchmark's stand-in for a gateway never reported anything.

So the guard stays, since it is what spares a healthy worker that is slow to find the store again. The benchmark now kills two workers, and its gateway reports one.
The other stands for a worker that only the store has lost, and is the figure to compare with the table above. **This part of the gain is a correction of the benchmark, and not of the product.**

## The load itself

`BenchmarkLoad` in `internal/roomlog` makes the log of a peak: 13 million records, for rooms of 680 MB. These runs loaded that log from a file in a fresh process, on three cores of a busy machine.

| Change | Seconds of CPU | |
| --- | --- | --- |
| None | 9.4 | Finding a room and its last bytes missed the cache for every record |
| Sort each round by room, let rounds grow to an eighth of the rooms' size, and prefetch the operations | 6.5 | Kept. A room then gets some 25 records at a time |
| Also double a small room's space, where `append` adds a quarter | 5.8, 6.7 | Dropped: within the noise, and it changes what rooms count as taking |
| Let the parser move an index, and not a slice | 6.7, from 7.1 just before | Kept. Parsing went from 1.9 to 1.3 |
| Collect garbage a third as often | 6.6 | Dropped: no faster, and 700 MB more |

What is left is spread over parsing, growing the rooms' buffers, and S2. Expanding and copying 1.1 GB once would take under a second, so a stored table would be the next large step.

Three waits went too. We did not time them apart at the peak.

- **A head start.** A node used to read its log only once it had a vote and a leader. It now begins when the log is verified, or keeps its table if its process has lived. A term and an index name one entry in
  all histories, so one comparison shows whether the store went on with the same entries. This matters most when the nodes start at different times, or [on a busy machine](bugs/740-slow-return-of-a-quorum.md).
- A leader that was still loading looked for a ready heir every 400 ms, and now does so every 100.
- A dead worker's 300 ms of silence were counted from the end of the load. They now run during it. Our first form of this also moved the time allowed for dialling by the node's own stalls, which made takeovers 700 ms later on a busy machine.

## Against the release

This tree's benchmark drove both builds' servers, three times, on one 32-core machine. To save time each pair overlapped: c2244db restarted while the other cluster was taking its steady load, and e7ab1119†, which is e7a1603a† before a rebase, restarted alone.

| Seconds from the nodes' start | c2244db | e7ab1119† |
| --- | --- | --- |
| The first change is acknowledged | 12.23, 12.20, 11.69 | 2.63, 2.74, 2.69 |
| A dead worker's rooms have new owners | 13.57, 12.99, 11.95 | 2.76, 2.87, 2.98 |
| So do those of a worker that no gateway reports | 15.28, 15.02, 14.54 | 5.48, 5.57, 5.53 |

None of the other 298 workers was failed. Of the 2.7 s, 0.3 went to verifying the log, 0.1 to comparing and electing, and 2.1 to the load. The log was in the page cache. After a real power cut, 1.1 GB must first come from the disk.
The parser, the count of silence and the reopening of the log were changed after these runs, and have not been timed at the peak.

## Where it stands

The load is 2.1 of the 2.7 s, on six cores. Only a table that is stored from time to time could remove it, and that is a second stored format. Media does not wait for it, unless a worker dies during those seconds, so it was not built.
