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

A load reads 4 MB of batches while the last 4 MB are applied. The cores first expand the batches and sort their operations by a hash of the room's name, and
then each applies its own rooms' operations to a table of its own. Only the list of recent claims and deletions depends on the order among rooms, and it is
merged after each round. Both ways share the code that reads and applies an operation, and the tests demand that they give equal tables, field by field.

## What it gave

`BenchmarkWholeRestart -store.for 70s` kills three nodes and one of 300 workers, under 200,000 changes a second. All ran on one idle 32-core machine, with
the log in the page cache and six threads for each node. Commits 90a92134 and 9efecc41 took turns. Times are seconds from the nodes' start.

| | Before | After |
| --- | --- | --- |
| The first change is acknowledged | 12.3, 12.5, 11.7 | 4.1, 3.9, 4.9 |
| The dead worker's rooms have new owners | 16.7, 15.1, 14.5 | 6.9, 6.8, 7.7 |

The target of 3 s is missed. The remaining 4 s have not been profiled. The takeover follows about 3 s later in a shard of a tenth the size too, so
that part is probably the new leader's wait for workers to dial, and not work.
