# 1131. A rush of new rooms left meetings no space to grow

**Found by** a model that tested admission.

**Showed as** rooms that were still made up to a load of 0.8, so that joins to running meetings were refused.

**Cause.** Since [bug 260](260-full-on-a-guess.md), only measured load refused a room, and a room's load takes over a second to show.

**Fix.** The people of rooms that no report covers yet count at the measured mean cost of everybody else, and for no more than those others in all. A rush of listeners into running rooms still refuses no room, and neither does the first rush into an idle fleet.

**What failed.** We first counted those rooms at the estimate that paces joins. That starts from the cost of HD video, and it refused a room in `TestALeadersMessagesGrowNoFasterThanTheFleet`, whose people cost a third of that and fit.

**Test.** `TestARushOfNewRoomsLeavesSpaceForTheMeetingsToGrow`.

**Cost.** Near the limit, a new room full of cheap people can get other rooms refused for a second. A rush that doubles the fleet's people within a second can still overshoot.

**Still open.** This did not mend `full-fleet-kill`. On 32 cores it passed three runs of three on e52f985b, five of six on 06db8db0, and two of three with this fix, on 0904ea7c.
The two failures had 383 and 108 bystanders' gaps just after the kill. They were the two runs that let in most people: 1,247 and 1,258, against 911 to 1,229. So the next thing to try is a lower limit for admission.
