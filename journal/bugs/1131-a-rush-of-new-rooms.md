# 1131. A rush of new rooms left meetings no space to grow

**Found by** a model that tested admission.

**Showed as** rooms that were still made up to a load of 0.8, so that joins to running meetings were refused.

**Cause.** Since [bug 260](260-full-on-a-guess.md), only measured load refused a room, and a room's load takes over a second to show.

**Fix.** The people of rooms that no report covers yet count at the measured mean cost of everybody else, and for no more than those others in all. A rush of listeners into running rooms still refuses no room, and neither does the first rush into an idle fleet.

**What failed.** We first counted those rooms at the estimate that paces joins. That starts from the cost of HD video, and it refused a room in `TestALeadersMessagesGrowNoFasterThanTheFleet`, whose people cost a third of that and fit.

**Test.** `TestARushOfNewRoomsLeavesSpaceForTheMeetingsToGrow`.

**Cost.** Near the limit, a new room full of cheap people can get other rooms refused for a second. A rush that doubles the fleet's people within a second can still overshoot.

**Still open.** This did not mend `full-fleet-kill`. On 32 cores it passed three runs of three on e52f985b, five of six on 06db8db0, and two of three with this fix, on 0904ea7c.
The two failures had 383 and 108 bystanders' gaps just after the kill. They were the two runs that let in most people: 1,247 and 1,258, against 911 to 1,229.

## A lower limit for admission

We guessed that admission overshot in those runs. So we sampled the fleet's load and each worker's CPU every second, with two copies of the scenario side by side on 16 cores each.
The code was that of fd35d3a8. "Lower" refuses rooms at a load of 0.6 and joins at 0.7, in place of 0.7 and 0.8.

| Limits | Time that the host withheld | Passed | People | Survivors' busiest second, % of a core | Bystanders' longest gap, ms |
| --- | --- | --- | --- | --- | --- |
| Present | Under 0.3% | 8 of 8 | 987 to 1,198 | 87 to 99 | 88 to 125 |
| Lower, in turns with those | Under 0.3% | 8 of 8 | 868 to 1,024 | 78 to 88 | 64 to 94 |
| Present | 10 to 50% | 5 of 16; 8 failed and 3 were void | 643 to 1,217 | 68 to 99, less what was withheld | 96 to 21,290 |

**These runs did not bear the guess out.** Admission stopped near 0.8 on both hosts. On the busy one the same calls then came to cost up to 60% more, in both copies in the same seconds, since the cores had become slower.
Four of those runs ended with both survivors full, and with 76 to 742 people still without some video. So a run that lets in many people is probably one whose cores were at their fastest during admission.

**We kept the present limits.** The lower ones cover a core that slows down by 43% in place of 25%, and we did not get to play them on the busy host.
They would refuse new rooms at the load at which autoscaling holds every released cluster, so each would need a fifth more workers before its upgrade.

**Stolen CPU is not all of it.** In a later run of fd35d3a8, on a host that withheld almost nothing, 1,298 people got in and there were 1,114 gaps near no fault. That run was not sampled.
