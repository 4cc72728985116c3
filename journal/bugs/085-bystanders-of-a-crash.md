# 85. Bystanders of a crash had gaps of 200 ms

**Found by** `scenarios/silent-storm.yaml`: 14 people in one run of three on an idle machine, which was void.

**Cause.** Bystanders [wait in the loops](../takeover.md#many-small-rooms). The rooms on a loop take turns of 128 packets, which protects the others from one large room but not from many small ones.
While 150 rooms send their first keyframes a round takes some 60 ms, and a bystander's large frame needs several rounds.

**Fix.** For 750 ms after a crash has brought a room, its video goes after that of the other rooms. Its people have 2 s, and the others 200 ms. Drained rooms keep their place.

**What failed.** Bounding those rooms' tasks in a pass as well. It helped only with tasks far dearer than real ones, and would have let a client's first packets overtake the task that sets their numbers.

**Test.** `TestATakeoverOfManyRoomsHoldsUpNoBystander`, in virtual time. Without the fix a bystander's keyframe took 295 ms.

**Cost.** The crashed rooms' first pictures wait for the others' video. That was not measured.

**Open.** The scenario keeps 32 cores 75% busy. With the fix it passed once in three runs, with 2% of the CPU stolen and a bystanders' gap of 130 ms at most. The others had 5% stolen, and gaps of up to 455 and 245 ms. A later build passed once and failed once, with 1% stolen and 219 gaps of up to 271 ms. Most began 4 s after the pause, as a core lost 50 ms, but 13 began within 1.2 s. None was traced. Checks, probes and the owners' own work still share the cores with bystanders.

At 515e93a it ran 14 times on a machine that ran nothing else:

| CPU stolen | Passed | Bystanders' longest gap in those, ms |
| --- | --- | --- |
| Up to 0.1% | 7 of 7 | 94 to 176 |
| 0.6 to 5.3% | 4 of 5 | 132 to 194 |
| 5.6 and 6.6% | 0 of 2 | |

All three failures had gaps of 5 to 10 s that began before the fault, so the crash was not their cause. In the one whose logs were read, a loop had shed tiles. That was a machine's first run, and used 7% more CPU than the others.
We had been looking for queues in the takeover. But a loop that is 75% busy and loses a third of its core for two seconds sheds, and then waits 5 s before it tries more, since it cannot tell a theft that has passed from its own load.
A shorter wait would make a loop that is really full drop audio at each try, and the gap during the theft would remain, so it was left.
`TestTilesAreBackOnceALoopHasItsCoreAgain` is expected to fail: in virtual time the tile stays paused for 4.8 s. The gaps of 200 to 450 ms were not seen again, and remain untraced.
