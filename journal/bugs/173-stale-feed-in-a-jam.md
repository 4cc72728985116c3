# 173. A drain cost people their connections if their gateway was behind

**Found by** `brownout-and-kill.yaml`, in runs where stolen CPU made placement move a room during the overload.

**Showed as** 116 clients that hung up together, and had no signalling for the 20 s until the gateways had time to accept them. Their room's next owner was the one that was killed, so they had no media either.

**Cause.** The old owner's last `Feed` waited at the gateway while the successor's media reached the client. Its gate dropped the feed as stale, and a client can fill that hole only by a resume.

**Fix.** When a drain's `Attached` is queued, the feeds that have not left take its epoch. The events are committed, and a resume would bring the same ones under that epoch. Released clients need no change.

**Rejected.** Having the clients hold a stale feed until the next `Attached`. It needs both clients changed, and a rule for a gateway that stays with a zombie.

**Test.** `TestAFeedThatWaitedThroughADrainComesUnderTheNewEpoch` failed without it. The scenario then passed three runs of three, with a gap p99 of 906, 987 and 1,102 ms. No CPU was stolen in those, so they do not show this fix.

A model that tested the fix saw epochs go back on one connection, as the old owner's other messages followed those feeds. The feeds now go last, and the test failed without that.

**Left.** A feed whose turn comes between the cut and the `Attached` is still stale, and its client resumes as the protocol says. Where turns take seconds, that is few of them. Behind a gateway that is stopped for up to 100 ms at a time
but keeps up, it was 272 and 398 of 900 moves, as before the fix. Such a gateway takes them back at once, and nothing was lost. Stamping at the claim would cure it, but would make clients drop the media of an owner whose successor never comes.
The gateway cannot know that the cut has happened, so a cure needs a client that asks for its feed again on the same connection: a new message, which released clients would not send.
`TestAFeedThatADrainsMediaOvertookCostsNoConnection` is marked as expected to fail. [Bug 730](730-a-client-relabelled-an-old-feed.md) is a later attempt without such a message.
