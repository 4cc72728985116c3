# Waits that follow the round trip

Three neighbouring regions can be a cluster's zones. Five waits had assumed one site. There is no setting: each end measures what it needs.

| Wait | Measured by | Rule |
| --- | --- | --- |
| An election, and a leader's check of its quorum | Echoes of keepalives. The lesser of the last two counts, since one slow echo is a stall | A node with no leader runs its clock slower. A leader counts a follower for two round trips, and 250 ms at least |
| A request to another node | The dial | Three round trips are added, which a new connection takes |
| The verdict on a worker | The least of its last four answers to probes | A few probes must have had time to be answered |
| A successor's wait in a drain | The handshake | Six round trips are added |
| Pre-copies | The handshake | Beyond 20 ms, their window opens in step with TCP's, so the handoff state finds the link warm and empty |

A follower's wait for heartbeats is unchanged, since distance does not widen their spacing. Of two pre-votes that cross, the node with the lower id wins. Granting both split the vote, and distance makes that common.

A node of the last release does not echo keepalives, so it counts as near.

## What was tried

The slow window first applied to every link. On one that is near and too thin, pieces then came just often enough to keep the successor waiting, and the room took no changes for seconds.
`seeded.TestARoomThatItsLinkCannotCopyMovesAsInACrash` caught it.

## Measured

One run each, on a shared machine, with a round trip of 70 ms.

| Run | Before | After |
| --- | --- | --- |
| Three drains of 20 HD rooms between network namespaces: the longest gap of each | 0.41, 0.41 and 0.57 s, with 4 timeouts | 0.11, 0.12 and 0.12 s, with none |
| `scenarios/regions.yaml`: gap p99 of three losses | | 667 to 800 ms. In a second run beside other tests, 934 ms pooled and 1,457 at worst |

## The first runs against the targets

All ran on four cores of a machine that was busy with other tests. Distances are one way.

| Run | Target | 12 ms | 35 ms |
| --- | --- | --- | --- |
| A zone of three loses power, between network namespaces, with nine workers and 48 people. Gap p99 of five losses | 1,000 and 1,500 ms | 370 to 640 | 430 to 670 |
| `regions.yaml`: the worst gap p99 of each of three runs | The same | **1,700, 1,233, 1,670** | 1,067, 932, 1,366 |
| `regions-drain.yaml`: the longest gap of three drains, in each of three runs | 100 and 150 ms | 78, 79, 78 | 116, 120, **151** |

`regions.yaml` is harder than a region's loss: it names no zones, and pauses three workers at random. Its slow claims were [bug 2921](bugs/2921-a-worker-died-with-its-observers.md).

## Where the time goes

One loss of a region with the leader, in ms from the fault, after [hurried elections](leader-and-worker.md).

| Until | 12 ms | 35 ms | What it waits for |
| --- | --- | --- | --- |
| A new leader serves | About 200 | About 400 | A worker to be overdue, and then four round trips |
| The verdict | 315 to 355 | 610 to 640 | The guard's 300 ms, and gateways' word, which reaches a new leader a round trip after its first heartbeat |
| The longest gap ends | 435 | 800 | The commit, the way to the successor, the nomination and the next frame |

With the guard as it is, the least would be 300 ms, one and a half round trips and a frame: 370 and 440 ms. At 35 ms most of the rest is the election.
A drain's gap cannot be under a round trip and a frame, which is 57 and 103 ms. It takes about 20 more.

## The acceptance runs

These are all the runs, on four cores of a shared virtual machine. Each figure is a run's worst gap p99 in ms, and bold misses the target. A star marks a run that the simulator called void, since its own clients ran late.
The 12 ms and 35 ms forms of a scenario differ only in `round_trip`.

| Test | Target | Runs |
| --- | --- | --- |
| `regions-loss.yaml`, 12 ms | 1,000 | 489, 465, 437, 434, 505, 457, 534, **1,406**, 483, 462 |
| The same, 35 ms | 1,500 | 856, 834, 834, 965, 822, 873\*, 803, 834, 864, 801 |
| `regions-drain.yaml`, 12 ms, beside those and a compiler | 100 | 85, **102**, **102**, **189**\*, **400**\*, 78 |
| The same, 35 ms | 150 | 143, 125, **153**, **257**\*, 129 |
| `regions-drain.yaml`, 12 ms, on two cores of its own | 100 | 76, 77, 77, 77, 79, 85, 77, 78, 79, 82 |
| The same, 35 ms | 150 | 120, 117, 120, 119, 117, 123, 117, 119, 120, 121 |
| `regions.yaml`, 12 ms | 1,000 | 533, 532, **1,503** |
| The same, 35 ms | 1,500 | 899 |
| `bench/far-workers.yaml`: healthy workers that were failed | 0 | 0, **1**, 0, **1**, 0, **1**, **1**, 0, 0, **2** |
| The same, after [bug 2922](bugs/2922-a-distant-newcomer-was-failed.md) | 0 | 0 in all ten |
| Nodes 120 ms apart are ready in 10 s, and a second of one name is refused | | Both passed ten of ten, in virtual time |

The losses and the first drains ran on 0804586f†, three at a time, with up to 22% of the machine's time stolen. We stopped those drains, and played them again on 0db073b6† with nothing beside them. Only two void drains lost packets.
In no loss was a healthy worker failed, a dead one taken to be back, or a change refused. The third loss of a run often hit a region that had already lost its rooms, so the 60 losses had people in 48.

- **The 1,406 ms was very probably a stall of the disk** that all nodes shared. Its logs were not kept, so we played 30 more losses, on one core, beside a program that timed a sync every 50 ms. One had the same marks: a claim after 1,033 ms, 300 more until the successors ran,
  and a gap of 1,431. That program's syncs took 100 to 240 ms in just that second. The new leader took 386 ms to begin its term, where 55 is usual, and 257 to commit the claims, where 27 is.
  By those figures, an election and a claim need five syncs in a row: the candidate's, the voter's, two to begin the term, and the claim's. So the target holds while a sync takes under about 100 ms. We did not change Raft's order of writes for a second fault in both of the other regions.
- **The 1,503 ms was [bug 3122](bugs/3122-an-old-pause-slowed-a-redial.md),** in the clients. It takes a room that loses its standby too, and a gateway that has been silent before.
- `far-workers.yaml` exits with `slow_drain`, since its workers are 135 ms from each other too. Its target is only that none is failed.

At commit a85dada0†, on two cores and once each, the losses took 435 and 848 ms, and the drains 81 and 117 with no packet lost.

## Not done

- `lantern sim` adds distance by proxies, which do not show TCP's slow start. The seeded simulation adds it to every link between servers, in `TestRandomSchedulesAcrossRegions`.
- A shard's ceiling at such distances is not measured.
