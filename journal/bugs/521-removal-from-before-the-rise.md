# 521. A removal from before or during an upgrade lapsed with the token in use

**Found by** a model that checked a record of clients' requests in an upgrade from 024a566.

**Showed as** Eve in the next meeting with another old token, though an upgraded worker had acknowledged her removal, and the room had risen to version 3 since.

**Cause.** Only a removal that is made in version 3 got its day. A rise did not touch the earlier ones, and a meeting with removals could end without rising.

**Fix.** The rise gives each earlier removal a day from its cutoff, or from the rise if that is earlier. Version 2 keeps no time of a removal, and the cutoff is never before it.
A meeting with removals rises at its end, if the fleet allows. This changes how version 3 replays, which no release has yet.

**Test.** `TestARemovalFromBeforeAnUpgradeBarsOlderTokensForADay` failed before.

**What failed.** The rise at a meeting's start revived a lapsed removal just after its subject's join had passed it, so she was in the roster and removed at once. A model that tried to break the fix found that.
An ended log's lapsed removals now stay lapsed (`TestARiseRevivesNoRemovalAgainstTheJoinThatCausedIt`). That model reviewed the design after it had landed, and not before.

**Cost.** Such a log stays for a day after its removal, as any of version 3 does.

**Left.** If the meeting ends while an old worker is left, the log must stay fit for that worker, which deletes it when the token in use expires. No fix was tried: it would have to refuse removals, or strand rooms, in every upgrade.
`TestARemovalBarsOlderTokensThoughItsMeetingEndsInAnUpgrade` is expected to fail. The same record showed a late copy of a join entering the next meeting of such a room; that has no marked test of its own. Nor has a rollback, whose old worker deletes an ended log in the same way.
