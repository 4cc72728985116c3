# 4522: packets come twice if the worker crashes with the gateway (open)

**Found by** a model that tried to break the fix of [bug 4042](4042-packets-came-twice-after-a-long-outage.md). The last release has it too.

**Shows as** 10 of 10 packets handed to Chromium's app again, when her gateway and the room's owner crash together as a store outage of 32 s begins. With an outage of 8 s none is.

**Cause.** The owner that knew her position is gone, her SDK has forgotten its numbers, and her token's position is up to 10 s old.

| Remedy | Against |
| --- | --- |
| Renew the token after each delivery | A token for each packet, and it only narrows the window |
| Pass the positions on to the room's standby | The same window, at the pace of those updates |
| Go on from the feed's end | It would lose packets in place of repeating them |

None was built. The marked test is `TestNoPacketComesTwiceAfterAWholeMachineFailsInALongOutage`.
