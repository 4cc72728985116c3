# 1141. Stolen CPU gives gaps, and slows a recovery

**Found by** models that played scenarios on busy hosts. We found the two causes below by reading, and showed them in virtual time. No run on a busy host has been traced to either.

| Showed as | Cause | Fix | Test, which failed before |
| --- | --- | --- | --- |
| A store node whose every wake-up was 30 ms late never lost a silent worker | It took the whole gap between two ticks for its own stall, the 50 ms of its rest included | From the second late tick in a row, only the lateness is excused | `TestAnObserverThatIsAlwaysLateStillLosesASilentWorker` |
| Stolen time emptied a worker, though it is meant only to keep new rooms away | A worker that had once been sick kept the mark for which it was emptied, until its next offence | The mark ends with its back-off | `TestStolenTimeDoesNotEmptyAWorkerThatWasOnceSick` |

**Cost.** Each such stall uses 50 ms of a worker's 300. We first charged that for a lone stall too, which `TestStalledObserversAbstain` refused.

**Weighed and left.** Stalls that many workers share start the guard, and a verdict then waits for the gateways' word. We kept that, since the store cannot tell them from a blip of the network.

**Still open.** A worker that does not run forwards nothing, so each stall is a gap ([632](632-stolen-time-and-full-links.md)).
A first stall of over 70 ms still costs a takeover, for which `TestAWorkerIsNotFailedForItsFirstShortStall` keeps its mark.

**No fix is possible for that one without a longer gap.** For its first 150 ms, a worker that stalls for 150 ms sends just what a dead one does: nothing. Any rule that spares it must wait as long for the dead one, which adds 80 ms to every silent failure's gap.
We keep the quick verdict.
