# 81. Admission let in more than the survivors could carry

**Found by** `scenarios/full-fleet-kill.yaml`, which failed three runs of three on an idle machine, with 895 to 1,347 people let in.

**Showed as** gaps of 200 ms or more for people on healthy workers, after a kill. Its join with no answer is probably [bug 60](060-retry-when-full.md).

**Cause.** A person's media weighs a second or two after the join. Admission made up for the reports' smoothing but not for that, so a rush ran on past the limit.
And a worker asked whether the fleet was full only as a join entered its queue, so up to 4,096 that waited there all got in.

**Fix.** While the fleet's head count is a tenth above that of some 3 s before, its load is projected by that ratio, up to 2.5. If that reaches the limit, joins are refused until the load has shown, and workers then let them in at the pace for a crowd.
A join is also judged again as it leaves the queue.

**Tests.** `TestARushLetsInNoMoreThanTheSurvivorsCanCarry` saw a survivors' load of 1.03 against the limit of 0.8, and `TestJoinsThatWaitedWhileTheFleetFilledAreRefused` saw all 48 get in.
`TestARushThatFitsIsNotStopped` and `TestATakeoverIsNoRush` bound the price.

These are all the runs on real processes, on four shared cores. All but the first had `--bandwidth 20` in place of a core for each worker, so they show what admission does, and not what a kill does to a full core.

| Build | Load | People let in | Survivors' load afterwards |
| --- | --- | --- | --- |
| Before | A fifth of the scenario, with slowed workers | 72 | Void: the generator was late |
| Before | A quarter of it | 153 | 0.78 to 0.89. It passed |
| Before | 48 people, and 336 more in 7 s for 42 rooms, with no kill | 166 | 0.97 to 1.05 |
| Each worker projected by itself | The same | 147 | 0.70 to 0.81 |
| The fix | The same | 141 | 0.71 to 0.84 |

**What failed.** Projecting each worker by its own head count. A successor's jumps at every takeover and drain, which would have refused joins just then.

**Cost.** In a rush, some joins get `FULL` for a few seconds though they might have fitted: from a load of 0.32 in the steepest, and most of all if they bring no media.
So do joins that had been waiting in the queue.

**The scenario** passed three runs of three on an idle machine, with bystanders' gaps of up to 62, 91 and 121 ms. After the change below it passed three more, with 1,206, 1,339 and 1,385 people and gaps of up to 112, 119 and 89 ms. With a rush projected by its cost it passed three more, with 1,220, 1,548 and 1,202 people and gaps of up to 143, 79 and 55 ms.

**Later.** That cost was a wrong answer, and is [bug 260](260-full-on-a-guess.md). A rush now waits.

## A rush into an idle fleet

A model that reviewed the fix brought 200 people a second to three workers with room for 320. The load ended at 0.90 to 0.99 in seven runs of eight.

**Causes.** The fleet is full before the first one's media shows, so there is nothing to project. And the discount for cheap people of [bug 260](260-full-on-a-guess.md) compared them with the mean person from before the rush.
In an idle fleet that is the idle load over almost nobody, so everybody looked cheap, and from the third second nothing was projected at all.

**Fix.** A worker reports how many people it could carry if each watched a page of HD video: 150 for a core, and one for each 4 Mbit/s. That is nine tiles at about 550 packets a second, against the 85,000 that a core forwards in meetings.
While the head count outruns the projection's cap, everybody counts as such a person. The discount now compares with the present mean, which is what it is applied to.

**Why it is safe.** It only holds newcomers. A takeover or a drain does not change the fleet's head count, a new leader takes the count as it finds it, and no join commits in an outage.
It is off while any serving worker reports no such figure, since an older one refuses where it should hold.

**What failed.** With no cap on the projection, 460 got in, in place of 480. Holding whenever the head count outruns the cap stopped a rush that fits at its 100th person, however large the machines.

**Tests.** `TestARushThatFillsAnIdleFleetBeforeItsMediaShowsKeepsTheReserve` had 480 people. `TestARushIntoAnIdleFleetEndsAtTheLimitWhateverItsPaceAndCost` plays twelve rushes to their end:
with the first half of the fix alone they ended at loads of 0.90 to 1.38, and now under 0.88. The review's script on real processes ended at 0.87 before and at 0.79 after, in one run each.

**Cost.** A small idle fleet is slower to take a crowd. In virtual time 1,500 people who come within 1.5 s to three workers of one core are in after about 8 s. With eight cores each nobody waits.

**Limits.** A growth of under a tenth is no rush, so the load can end that much over 0.8. Repeated joins are not held, so a gateway's restart lets its share of a held rush in, until the real load refuses them.

**At d9e4e08** `full-fleet-kill` passed 22 of 24 runs on an idle machine. One failure was a single `refused_with_quorum`, and neither's text was kept.
That was probably [a false alarm](440-rejoin-taken-for-a-refusal.md). The other failure is not explained.

**At 11d975f** it passed five of six, with gap p99s of 183, 188, 190, 132, 178 and 203 ms. The second failed, with 10 bystanders hit: those that were printed had a gap of 257 ms on a survivor, 2.6 s after the kill.
Almost no CPU was stolen in that run, so theft does not explain it. It was not traced, and has no test of its own.
