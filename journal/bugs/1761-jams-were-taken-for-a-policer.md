# 1761. Repeated jams were taken for a policer

**Found by** a model that looked for the still tiles of [bug 833](833-open-finds-of-the-whole-fleet.md), with 600 seeded schedules of jams. One long jam left a tile paused for up to 7 s after its end, and several short ones for 10 s.

**Showed as** a tile that stayed paused on a free link for 3, 4, 6, 10 and then 18 s, when the link jammed each time that the picture was back.

**Cause.** Loss soon after a probe that passed is how a policer's bucket shows, and each time doubles the wait for the next probe, up to 30 s. A jam that comes and goes looks the same.
Behind a policer the viewer keeps the layer that fits. After a jam the estimate is so low that she has no picture.

**Fix.** An overload does not count toward that wait if the link delivered under 150 kbit/s, or under 600 behind a long queue.

| Tried | Result |
| --- | --- |
| Only the long queue | Jams that lose packets without one still cost 10 s |
| Any rate under 600 kbit/s | A true policer at such a rate dropped about 30 audio packets a minute, where it had dropped one |

**Cost.** A shaper below 600 kbit/s that has both a large bucket and a queue is probed more often. We did not measure that.

**A jam with no queue** that passes over 150 kbit/s still looked like a policer, and six of them held a tile for 5.5, 9.8, 17.8 and then 31.5 s. Nothing tells the two apart, so we went by what is at stake:
a viewer who has no picture at all waits 3 s at most for the next probe. Behind a true policer of 220 kbit/s she then heard 2,997 of 3,000 frames, against 2,999. A wait of 4 s left the tile still for 5.5 s.
A viewer who has some picture still waits for up to 30 s before a better one is tried. The lengths fit the fleet's, but its logs are gone, so we do not know that this was its cause.

**Tests.** `TestATileIsBackSoonAfterEachOfSeveralJams`, and `TestAViewerBehindANarrowPolicerKeepsHerSound` for the cost.
