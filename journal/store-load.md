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
