# 3271: media came back late with no gateway, and a stop took over 20 s (the stop is open)

**Found by** ten full audits, five at a time on six cores each. No core stood still at any of these findings. No check of loss, order or indexes broke in any run.

| Commit | `bin/audit` | Seed | Verdict |
| --- | --- | --- | --- |
| 12a96e00† | With no option | 563263016, 3607949195, 4076035982 and 3423056270 | Passed |
| 12a96e00† | `--hosts` | 1761325177 | Passed |
| 6f7dd729† | With no option | 3423056270 | Passed |
| 6f7dd729† | With no option | 1786045537 | **Broken:** 23 `P6 recovery`, of up to 3.1 s |
| 6f7dd729† | With no option | 3401386571 | **Broken:** 4 `P6 recovery`, of up to 3.2 s |
| 6f7dd729† | `--hosts` | 1494563969 | **Broken:** only 63 of 113 streams came back before the gateways woke |
| 6f7dd729† | With no option | 2189653185 | **Broken:** a worker was still running 20 s after SIGTERM |

`--growth` passed at 6f7dd729†, with seed 2675964606. The two commits differ only in two fields of a drain's state, which concern late repairs of video. Sound was late too, so we put the difference down to the seeds.

## Three late recoveries

Each came at a worker's failure while every gateway was down, and media returned once the gateways had. In the first two the rooms were claimed within 110 ms.

| Seed | What the servers' logs show |
| --- | --- |
| 1786045537 | It was the second crash in 4 s. The first had sent all 124 people to one worker, and the second sent all to one other, which had prepared few of their rooms. Some rooms had moved about 16 times, so [worn keys](3200-worn-keys-while-no-gateway-ran.md) may have had a part |
| 3401386571 | The successor had restarted 8 s before, and 2 s before the gateways died. It had prepared the rooms, but had no path to anybody in two of them |
| 1494563969 | The failed worker had restarted 6 s before, and its neighbour had just been cut off from the clients |

**Cause.** In each, the rooms' standbys had changed in the last seconds. We played a worker's kill, drain or stall, the loss of the gateways and two crashes in the seeded simulation, with 0.2 to 10 s between them.
Of 108 schedules, 28 left people dark. In all of those the crash came within 1.2 s of the loss of the owner or its standby, when the room had no standby that its clients knew.
The audit's longer intervals fit a second cause, which that simulation does not model: its gateways are often paused, and real clients then [ignored the routes in their media](4601-a-frozen-gateway-hid-the-next-standby.md).
Neither is proved for the three runs above, since a seed does not repeat their timing.

**Fix.** A room has [two standbys](../two-standbys.md), and clients take those of any posted route. [Worn keys](3200-worn-keys-while-no-gateway-ran.md) are a bug of their own.

**Test.** `seeded.TestACrashSoonAfterARestartNeedsNoGateway` has the 108 schedules. An audit of 17 plays, in which nine take all gateways away just after another fault, had no late recovery.

## The slow stop

Three workers failed or stood still at the moment of the SIGTERM, just after faults of the store's nodes and a gateway. The worker's first room left after 11 s.
That fits what [bug 3120](3120-a-drain-paused-for-one-crash.md) left: drains pause for 10 s when a zone seems lost, and a drain's relay can take 10 s more.

**It is still open.** Both waits protect people. The pause spares those behind the lost zone's gateways a gap of about 0.7 s, and the relay keeps the media of a listener who sends only reports.
The relay could skip people who were silent before the drain, but one who vanishes at the last moment would still hold it, so we did not build that. `placement.TestAWorkerThatIsToldToStopAsAZoneIsLostIsGoneIn20Seconds` is marked.
