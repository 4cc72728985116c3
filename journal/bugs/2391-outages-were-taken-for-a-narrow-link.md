# 2391. Short outages were taken for a narrow link

**Found by** a model that played a silent failure with distant and lossy people, on 32 cores. Each run had two or three `unexplained_gap`.

**Showed as** a tile that the worker paused for 2 to 3.2 s, for a viewer whose link loses 2% in bursts of up to 80 ms.

**Wrong guesses.** The first pauses that we read began just after the scenario's end, so we blamed the simulator's last count, and then shedding. In virtual time, 48 minutes of such bursts had cut no estimate.

**Cause.** We logged every cut of an estimate for 290 such people. There were four in 190 minutes of viewing, each with no queue and with 44 to 63% lost over 135 to 800 ms, and one paused a tile.
The alarm for loss takes three lossy intervals of 50 ms, so that one burst is never enough. But a burst can span two intervals, and two bursts can follow each other.

**Fix.** A link that is too narrow still lets some packets through. So the loss of everything that was sent for 15 ms or more is an outage, and with no queue it counts as two packets. Six in a row still raise the alarm.

**Tried first.** Counting any run of losses as two packets also excused a shared queue's overflow. One seed of `TestViewersWhoShareALinkLeaveNoQueueOnceADownloadHasEnded` then left a queue of 153 ms.

**Test.** `TestOutagesInQuickSuccessionAreNotTakenForANarrowLink` failed in 60 of 80 calls before, and in none of 400 since.
