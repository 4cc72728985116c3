# 361. A second crash overloaded a full fleet whose first worker was back

**Found by** a model that played `full-fleet-kill` with two kills, 12 s apart, and a restart a second after each.

**Showed as** 2,023 people where one kill admits 1,270 to 1,370, and tiles paused for seconds on a worker that had not crashed.

**Causes.** Two are fixed, and a third is open. A trace of the leader's figures on real processes showed the first, and the dip of the second.

- A worker that died in its first minute is [kept empty](055-crash-loop-is-fed.md) after its restart, yet admission counts it as the reserve. A takeover ranked it 0.8 behind the others.
  So the second crash left 976 people on one worker, at a load of 1, and 321 on the restarted one, at 0.45. That needs no newcomer. A load is never reported above 1, so the fleet then seems to have space too.
- A dead worker's load leaves the fleet's at once, and its successors take 2 s to report it: 0.84 fell to 0.43. The margin is waived just then.
  Both were guarded only if joins were being refused, and not if only new rooms were, from 0.7. The crowd that waited for rooms got them.

By reading, 515e93a has both. 024a566 keeps no restarted worker empty. One run of it on a busy machine stopped at 862 people, which says little of the second.

**Fix.** A room that would bring its successor to 0.8 goes to a restarted worker that has space, as it does to [a sick one](360-takeover-past-a-sick-worker.md).
A room that is refused for load keeps the margin in force, as a refused join does. If that was within 5 s of a crash, rooms are refused until 5 s after it.
Only a refusal by the measured load counts, so a fleet that has emptied is open within 10 s, however many workers crash.

**Tests.** `TestATakeoverUsesARestartedWorkerRatherThanOverloadAnother` saw a load of 1.07, and `TestACrashLetsInNoCrowdThatWasBeingRefusedRooms` 27 new rooms.
`TestAFleetThatHasEmptiedTakesRoomsThoughAWorkerKeepsCrashing` bounds the price. In one run of the finder's scenario on a busy machine, the second crash left 563 and 453 people, and nobody more got in.

**Cost.** In a nearly full fleet, a worker that really is in a crash loop gets more rooms in a takeover, and they are hit again.
A fleet that was refusing rooms refuses joins from 0.8 after a crash, and not from 0.9.

## Open: a crash while a rush is held

With five kills 6 s apart, the first in mid-rush, the head count went from 1,186 to 1,450 within 0.7 s of that kill, and then stayed. The two loaded workers ran at 0.8 to 1, and 188 bystanders were hit, in one run on a busy machine.
Joins were being held for most of that time. So these were probably the ones that waited at the dead worker: they come again as repeats, which [are not held](260-full-on-a-guess.md), and the dip keeps them from being refused.
`TestACrashDuringAHeldRushKeepsTheReserve` is expected to fail.

**Ideas.** Hold a repeat too, once its room's log shows that it did not commit. Keep a hold going through the dip.
Counting the dead worker's load for some seconds was rejected: one that spins and dies would make an idle pair `FULL`.
Refusing joins for some seconds after a crash in a held rush would pass the test, but it gives `FULL` on a guess, which is bug 260 again. A held repeat has no safe answer after 4 s but the owner's, so that idea needs a second queue behind the log. Neither was built.
