# 4204. No crash could be slow for people with no signalling

**Found by** a model that traced the tails of large runs. People whose signalling was away had no media for 11.3 s after a crash, and the simulator called the run right.

**Cause.** The checker took all the time of an `away` off each gap, and exempted each single gap in it. That is right only for `what: all`. By default the fault drops signalling alone, and the brief promises media within 2 s with no exception for that.

**Fix.** Only an absence that takes media too is discounted from gaps. Requests are still excused for any absence.

**Test.** Two plots in `check.TestPlantedBugs` failed without it: a crash that lasts until signalling returns, and a gap on a healthy worker.

**Cost.** A scenario that crashes a room's owner within a second of a move, under `away`, now fails. That is the product's bug 4151.
