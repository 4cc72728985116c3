# 104. Excuses that were wider than their reasons

**Found by** a model that read the checkers.

| Where | It excused | Now | Test |
| --- | --- | --- | --- |
| The seeded simulation | Every client, while anything was strained | Those whose store, gateway or room is | The same seeds |
| `lantern sim` | Any `FULL` or `UNAVAILABLE` during any throttle | Only a fault of the store, the owner or the client's gateway. `FULL` needs a worker's | Five plots in `storePlots` |
| `lantern sim` | Every gap of a lossy group | Audio has the usual limits, and video 2 s. Behind a downlink audio is judged near faults | Three plots in `recoveryPlots` |
| The audit | Any wait or refusal in a storm | Those while two nodes of a role were struck, or a worker or gateway was hindered | A doctored record |
| The audit | Two "false alarms" | They are [bug 87](087-losses-around-handoffs.md) | |
| `TestKilledLeaderIsReplacedWithoutATimeout` | Nine slow elections of ten | Two of seven. Beside other load, none of 75 was slow | |

A model that reviewed the checkers found eight more. Each test passed the checker unnoticed before.

| Where | It excused | Now | Test |
| --- | --- | --- | --- |
| `lantern sim` | A lost join of anybody who had ever been away for 20 s | Only if no owner has taken her back since | A plot in `meetingPlots` |
| `lantern sim` | A refusal while any store node was throttled | One of the room's shard | Two plots in `storePlots` |
| The audit | One handshake at any time under an owner that came in a doubt about the log | Only if that owner dropped the keys | A doctored record |
| The audit | Lower SSRCs for good, after a route without keys | Only in routes without keys | A doctored record |
| The seeded simulation | `REJOIN` whenever the log told of a refused room | The store must have refused one | A mutant |
| The audit | A slow recovery until 4 s after a storm's end | It counts from the last fault that began or ended meanwhile, a dire time, or a hindrance | A doctored record |
| `lantern sim` | A refused join while any gateway was throttled | The one that refused it | Two plots in `storePlots` |
| `lantern sim` | A drain that cost all video on lossy links a keyframe | Not if three quarters of a room's tiles stop at once | A plot in `recoveryPlots` |

**Still wide.** One lossy tile is not held to a drain's 200 ms, since chance alone can cost it a keyframe. In a storm any node's fault restarts a recovery's clock, since the judge does not know which path a client had.

**One excuse is new.** [Bug 3](003-rollback-without-a-witness.md)'s fix asks for a handshake when an owner dies while most store nodes restart, and the audit forbade every one. It now allows one for each such takeover. A model that reviewed this found that any earlier
fault of that owner would do, and that a rolling restart counted. Both are mended, and each has a doctored record.

The first route after such a takeover has no keys, and its SSRCs begin again, against the comment on `Route.ssrcs`. No packet is sent under it, so the judge lets that one pass.
It also knows `Attached.missed` now, and so holds every taped person to [bug 16](016-repeated-join-misses-messages.md)'s fix.

**The audit's lapses** are seven scripted meetings in which a client's own network fails. With the second release's binary they found bugs 10, 16, 17 and 21, each in its first meeting.
Those of late requests and of a repeated call each caught a build without the rule that it tests.
