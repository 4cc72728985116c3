# 121. A break in the log invited a sleeper into the next meeting, and shortened a place

**Found by** a model that tested the room's rules on real processes. The fix of [3](003-rollback-without-a-witness.md) caused both, when the store and the room's worker restarted together.

**Showed as** a laptop that woke and joined a meeting which had begun after its own had ended. And somebody with media and no signalling lost his place after 30 s, and not 5 minutes.

**Cause.** A resume's position was compared with the break before its meeting was looked at, though it was a position in an earlier log. And a break takes everybody's keys, which counted as not being there.

**Fix.** A resume for an earlier meeting is not compared. Somebody who was logged as there stays so without keys, until this owner has seen her.

**Tests.** `TestABreakInvitesNoSleeperIntoTheNextMeeting` and `TestSomebodyWhoWasThereKeepsHerPlaceThroughABreak` fail without it.

**Cost.** None.
