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

## Against the targets

All ran on four cores of a machine that was busy with other tests. Distances are one way.

| Run | Target | 12 ms | 35 ms |
| --- | --- | --- | --- |
| A zone of three loses power, between network namespaces, with nine workers and 48 people. Gap p99 of five losses | 1,000 and 1,500 ms | 370 to 640 | 430 to 670 |
| `regions.yaml`: the worst gap p99 of each of three runs | The same | **1,700, 1,233, 1,670** | 1,067, 932, 1,366 |
| `regions-drain.yaml`: the longest gap of three drains, in each of three runs | 100 and 150 ms | 78, 79, 78 | 116, 120, **151** |

Only the lost zone's workers were failed, and no drain lost a packet. `regions.yaml` is harder than a region's loss: it names no zones, and pauses three workers at random, so a room can lose its standby too.
That fits the slow rooms, whose claims came after 0.9 s, but we did not trace them.

## Not done

- `lantern sim` adds distance by proxies, which do not show TCP's slow start. The seeded simulation adds it to every link between servers, in `TestRandomSchedulesAcrossRegions`.
- A gateway that is far from every node refused changes for 95 ms when the round trip leapt to 400 ms. One that is near a node refused none.
- A shard's ceiling at such distances is not measured.
