# 4760. A cell whose network is full collapses (narrowed)

**Found by** [pushing one cell](../where-the-time-goes.md#one-cell-pushed-until-it-breaks) on separate machines, once with more people and once with more media.

**Showed as** gaps of seconds for people who were already in calls, although newcomers should be refused first.

| | `limit-people.yaml`, at d0ac8bc5 | `limit-media.yaml`, at 216067f1 |
| --- | --- | --- |
| Joins were refused as `FULL` from | 105,000 people | 790,000 packets a second |
| A kill's gap at p99, before and at the end | 249; 11,928 ms | 319; 12,485 ms |
| People who lacked media at the end | 1,494 | 1,171 |
| Changes that were still pending | 3,206 | 70 |

Nothing that was confirmed was lost, and no session ended.

In the first run a gateway's machine and a client's dropped tens of thousands of packets at their tunnels, and none was short of cores. Most of the second run's largest incidents had a clients' machine that lost time.
Placement moved 812 rooms as `unreachable` and 1,520 as `impaired` in the first run, and 1,018 and 771 in the second. We have not played those runs again.

## Lantern deepened the jam

**The rig.** Five workers and three machines of clients each had a network namespace, on four cores in all. Each worker's link passed 3,300 packets a second each way, behind a queue of 40 ms that no worker could see.
70 people with light media and 250 without were in calls, and 100 more with media joined over 42 s, which is about a third more than the links carry.

| Cause | Fix |
| --- | --- |
| One link fills first, and its worker is emptied for a minute. The fleet loses that link just when it needs it, and the others fill | Once the others' clients suffer too, the finding is taken back and the rooms return |
| Two workers were emptied at once, which jammed the rest by itself | The second waits for 5 s |
| Admission went by CPU, so newcomers kept coming | A worker whose calls have suffered from a jam for 2.5 s refuses joins. The crowd then comes back slowly |
| Heartbeats and gateways' links stood in the same queues, so healthy workers were failed, and their rooms jammed the next | In a bad jam a verdict takes 1.2 s, and lost links alone give none |
| Rooms were rescued from one full link to another, and one large stranded room emptied its worker | Neither happens while the trouble is shared |

[Placement's README](../../internal/placement/README.md#jams) has the exact rules. These figures are those of the first 70 people, for two seeds.

| | Usable sound | Their longest gaps: median; worst, in s | Ack p99, s | Packets dropped, thousands | Workers failed | Rooms moved | Joins refused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3064c14f | 74%, 83% | 21, 15; 30, 23 | 8.7, 4.6 | 596, 485 | 3, 2 | 184, 106 | 0, 0 |
| 34ba8a6c, with one change | 94%, 96% | 3.9, 2.7; 10, 12 | 2.3, 1.3 | 184, 163 | 0, 0 | 63, 55 | 114, 85 |

The change is that a worker counted as busy from a load of 0.05, and not 0.2. The rig's links are so narrow that they fill at a load of 0.1, where [the committed build leaves joins alone](4824-a-few-poor-clients-made-a-jam.md). The cell's filled at 0.8.
The two builds ran a few minutes apart, and not strictly in turns. We did not time each rule by itself.

**Tests.** `placement/jam_test.go`, and `plane.TestAWorkerSaysEarlyThatItsClientsSufferAndLateThatItIsChoked`.

**Cost.** A stall of all clients that lasts for seconds now refuses joins for about 10 s, and slows them for a minute. A worker that freezes in a bad jam is failed after 1.2 s. One that only its gateways have lost keeps its rooms until the jam ends.

## What failed, and wrong guesses

- **To stop the moves and nothing more.** We expected the moves' own packets to be the harm. With only that, and the refusals, two runs were no better than the old build. The harm was the empty worker's link, and sending its rooms back made the difference.
- **To send rooms back to their last owner.** About half of the drains from a full link fail, and the room is claimed again, which forgot where it came from.
- **A quarter of the clients as the sign of a jam** was [bug 4824](4824-a-few-poor-clients-made-a-jam.md).
- **No balance in a jam** kept rooms from the workers that had empty links, and was taken out.
- **The rig's first queues counted bytes,** so they starved TCP's larger segments, and failed workers that the cell had not. The trials above used those, on a busy machine, so they are weak evidence.
- **With only the clients' links full,** the old build moved just 20 rooms, and had gaps of 28 s all the same. So there the moves are not the cause. The final build was not played in that case.

Failing workers that still ran also showed `sequence_regressed` in three runs, which is bug 4842.

## Left

Calls suffer for some seconds before anybody is refused, and paused tiles take up to 12 s to return. Joins begin again 10 s after the suffering ends, so a fleet can grow into the same jam. `placement.TestAFleetDoesNotGrowIntoTheSameJamAgain` is marked for that.
To refuse for good at the size of the last jam would close a fleet after any passing stall. A worker whose link to the store is stuck for 3.5 s is still failed.
