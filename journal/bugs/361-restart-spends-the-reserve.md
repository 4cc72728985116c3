# 361. A second crash overloaded a full fleet whose first worker was back

**Found by** a model that played `full-fleet-kill` with two kills, 12 s apart, and a restart a second after each.

**Showed as** 2,023 people where one kill admits 1,270 to 1,370, and tiles paused for seconds on a worker that had not crashed.

**Causes.** There are two, and a trace of the leader's figures on real processes showed both.

- A worker that died in its first minute is [kept empty](055-crash-loop-is-fed.md) after its restart, yet admission counts it as the reserve. A takeover ranked it 0.8 behind the others.
  So the second crash left 976 people on one worker, at a load of 1, and 321 on the restarted one, at 0.45. That needs no newcomer. A load is never reported above 1, so the fleet then seems to have space too.
- A dead worker's load leaves the fleet's at once, and its successors take 2 s to report it: 0.84 fell to 0.43. The margin is waived just then.
  Both were guarded only if joins were being refused, and not if only new rooms were, from 0.7. The crowd that waited for rooms got them.

**Tests.** `TestATakeoverUsesARestartedWorkerRatherThanOverloadAnother` and `TestACrashLetsInNoCrowdThatWasBeingRefusedRooms` are expected to fail.
