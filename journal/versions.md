# Room versions: when a new build may write new entries

This describes the first three releases. [cluster-version.md](cluster-version.md) says what replaced it.

A room's log is read by whichever worker takes it over, so a build that writes a new kind of entry makes rooms that older builds
must not run. Each room has a version in its first entry, and the placer gives it only to workers that have at least that one.
Since version 3 a log [can rise](decisions.md#a-logs-version-can-rise).

## The problem

At first a worker opened rooms at its own version. The placer's unit test passed. Planning a rollback with two real builds showed
two holes, both found by reading the code:

- The first upgraded worker made rooms that nobody else could take. A canary's crash stopped its calls, and it could not be drained.
- A room with no worker new enough waited for ever. Only an owner can end a room, so its name was lost too.

## Options

| Option | Why not, or why |
| --- | --- |
| An operator's switch that turns a version on | It is the only way to roll back freely after a finished upgrade. But it is one more step, and stored state, for every upgrade |
| Let old builds run new rooms, and skip what they do not know | That is the wrong result that versions exist to prevent |
| Open rooms at the oldest version among live workers | Chosen. It costs one field in `Assign`, and no step |

A rollback after a finished upgrade has to wait for the calls that began since. As soon as one old worker is back, new rooms are old
again, so the wait ends. An operator who kills the new workers in place of waiting strands those rooms, and the store deletes them after two
minutes: long enough for the alert, which takes 30 s, and for a restart.

## How it is held

`TestRunbookUpgradeAndRollBack` builds the next version with `go build -overlay`. In new rooms it marks each change of attributes
with a field that this build does not know, and counts the marks in the room's metadata. The test upgrades and rolls back all three roles
under a stream of changes, kills workers on the way, and compares each room's marks with the changes that were acknowledged.

Batches in the store have a format number of their own, and no such negotiation. A build that changes it must first ship as one that
reads both. `internal/store/testdata` keeps a data directory of each format.
