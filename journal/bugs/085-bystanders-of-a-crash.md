# 85. Bystanders of a crash had gaps of 200 ms

**Found by** `scenarios/silent-storm.yaml`: 14 people in one run of three on an idle machine, which was void.

**Cause.** Bystanders [wait in the loops](../takeover.md#many-small-rooms). The rooms on a loop take turns of 128 packets, which protects the others from one large room but not from many small ones.
While 150 rooms send their first keyframes a round takes some 60 ms, and a bystander's large frame needs several rounds.

**Fix.** For 750 ms after a crash has brought a room, its video goes after that of the other rooms. Its people have 2 s, and the others 200 ms. Drained rooms keep their place.

**What failed.** Bounding those rooms' tasks in a pass as well. It helped only with tasks far dearer than real ones, and would have let a client's first packets overtake the task that sets their numbers.

**Test.** `TestATakeoverOfManyRoomsHoldsUpNoBystander`, in virtual time. Without the fix a bystander's keyframe took 295 ms.

**Cost.** The crashed rooms' first pictures wait for the others' video. That was not measured.

**Open.** The scenario keeps 32 cores 75% busy. With the fix it passed once in three runs, with 2% of the CPU stolen and a bystanders' gap of 130 ms at most. The others had 5% stolen, and gaps of up to 455 and 245 ms. A later build passed once and failed once, with 1% stolen and 219 gaps of up to 271 ms. Most began 4 s after the pause, as a core lost 50 ms, but 13 began within 1.2 s. None was traced. Checks, probes and the owners' own work still share the cores with bystanders.
No test is marked for that: on one machine the gaps come now and then, and only when the generator is late too.
