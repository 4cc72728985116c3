# Choosing standbys

[standbys.md](standbys.md) says what a standby does. This is about which worker it is.

## Where the choice is kept

Each change costs every client of the room an ICE check, so a new leader must not choose again. We weighed three places, and built the last.

| Place | Why not |
| --- | --- |
| Workers repeat it in their `Sync` | A zone takes the leader and owners together. The next leader fails those owners in its first step, before any `Sync` has come |
| The room's log | Only claims come from the store, and each would be a new epoch |
| An operation of its own in the store's batches | It needs batch format 5, so no standby is named until an upgrade is finished. That also spares us workers that know nothing of standbys |

Adding it to a room's traits would have been less code, but every append repeats those. It is repeated with snapshots, like the claim.

## Stability

A standby has a number for its flaws: gone, full, avoided, near its owner. It is replaced only by a worker with a lower number. Fill decides only among equals, when one must be chosen anyway.
So an added worker gets no standby duties until rooms begin or move, and the first crash after that does not use it. Balance fills it instead.

We first judged fullness by the same figure that spreads new rooms, which counts a growing room ahead of itself. In a burst of new rooms every distant worker then looked full,
and standbys were named in the owner's zone and replaced a second later.

## Planned moves

A drain that always went to the standby would move most rooms of a rolling upgrade twice, and pile them on the workers that go last. So a planned move has two steps: the destination becomes the standby, and a second later it gets the room.
A plain drain skips the first. Choosing the destination apart from the pace also removed the rules about which busy worker to wait for.

## Rooms that may kill their owners

With standbys, innocent rooms were quarantined in `TestUnluckyRoomsNeverWait`, which always kills the busiest worker. Our first cure (4cf749e8) sent a room that had met several deaths to the emptiest worker in place of its standby.
A lone call then lost its standby at the third kill, which is just what somebody who tries the product does. The real fault was in the odds: a death counted as one over the number of workers, however many rooms it hit.
It now counts as the share of all rooms that it hit, and the exception is gone (2ffb941b).

## At three times the busiest hour

`BenchmarkALargeFleet` in `internal/store/lead` runs a real leader in virtual time, with no clients and no network. **One shard holds every room,** which at 1,000 workers is ten times what a shard has in the planned fleet.
Each worker has 133 rooms and 2,000 people. Times are the leader's own, on a shared machine, one run each.

| | 300 workers, at first | 300 | 1,000, at first | 1,000 |
| --- | --- | --- | --- | --- |
| Opening every room | 3.8 s | 3.8 s | 34 s | 19 s |
| 10 s of calm | 0.9 s | 0.6 s | 6.0 s | 1.9 s |
| A new leader: its longest round | 149 ms | 240 ms | 692 ms | 415 ms |
| Standbys that it changes | 0 | 0 | 0 | 0 |
| A lost zone: work | 5.9 s | 2.8 s | | 10.9 s |
| Its longest round | 435 ms | 101 ms | | 124 ms |
| Messages; MiB | 111,000; 42 | 115,000; 54 | | 410,000; 205 |
| Rooms that went to their standbys | 94.7% | 99.5% | | 99.98% |
| Until every room has a standby again | 19 s | 17 s | Not in a minute | 31 s |

Three things grew faster than the fleet, and were fixed together in aa0e5d7d:

- Each failed worker cost a pass over all rooms, to find who awaited its handoff state: 7 s in the first profile. One pass now serves all.
- Standbys were reviewed from the first worker at every step, so the last ones starved: 32 s. Owners now take turns, and keep their list between steps.
- Each standby was the best of all workers. It is now the best of 96.

Choosing a new room's owner still looks at every worker, which is about 45 µs at 1,000. Most of the calm is taking in the rooms' costs.
