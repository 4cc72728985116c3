# 173. A drain cost people their connections if their gateway was behind

**Found by** `brownout-and-kill.yaml`, in runs where stolen CPU made placement move a room during the overload.

**Showed as** 116 clients that hung up together, and had no signalling for the 20 s until the gateways had time to accept them. Their room's next owner was the one that was killed, so they had no media either.

**Cause.** The old owner's last `Feed` waited at the gateway while the successor's media reached the client. Its gate dropped the feed as stale, and a client can fill that hole only by a resume.

**Fix.** When a drain's `Attached` is queued, the feeds that have not left take its epoch. The events are committed, and a resume would bring the same ones under that epoch. Released clients need no change.

**Rejected.** Having the clients hold a stale feed until the next `Attached`. It needs both clients changed, and a rule for a gateway that stays with a zombie.

**Test.** `TestAFeedThatWaitedThroughADrainComesUnderTheNewEpoch` failed without it. The scenario then passed three runs of three, with a gap p99 of 906, 987 and 1,102 ms. No CPU was stolen in those, so they do not show this fix.

**Left.** A feed whose turn comes between the cut and the `Attached` is still stale. That is a link's round trip out of the seconds that a turn takes.
