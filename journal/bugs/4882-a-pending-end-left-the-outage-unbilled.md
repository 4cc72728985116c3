# 4882. An end that waited out an outage left it unbilled

**Found by** two models that tested bills on real processes.

**Showed as** bills 65% too low, with nothing marked as estimated. A host ended her meeting as the store lost its quorum, and the call went on for 20 s until that had committed. Removals, replacements and leaves did the same.
One of them also found the opposite. Somebody who hung up 2 s into an outage of 25 s was given 30 s for a stay of 7.

**Cause.** A summary was made when its entry was proposed. The media ends when that commits, and a stay when its person goes.

**Fix.** If such an entry has taken 100 ms to commit, its owner sums the sessions up again and logs a *recount*. The webhook waits for that, and successors and the admin API put it in the first summary's place.
A gateway that asks for a leave says how long ago the client said goodbye. Her time ends then, or with her last media if that is later.

Our first recount gave the rest of the outage to everybody who had hung up during it, as a model that tested the fix found. A stay now ends with its last media there too (`TestSomebodyWhoHangsUpWhileHerRemovalIsPendingIsNotBilledForTheOutage`).

An owner that hands its room back recounts the ends that are still pending in the copy itself (`TestAnEndThatIsHandedBackBeforeItCommitsHasTheTimeOfTheOutage`).

| Option | Why not |
| --- | --- |
| Stop the media at the proposal | The forwarder hears only of what has committed, and the entry may yet be fenced |
| Change only the webhook | A successor would repeat it with the first figures |

**Tests.** `TestWhatPassesWhileALeaveIsPendingIsBilled`, `TestTheAppIsToldOfTheTimeForWhichAnEndWasPending` and `TestALeaveThatAnOutageHeldUpEndsTheStayWhenItWasWanted` in `seeded`, and `webhook.TestASuccessorSendsTheSummaryOfARecount`.

**Cost.** While commits take over 100 ms, each departure takes a second entry, and its webhook waits for one more commit. Recounts need version 7.

**Left.** If the room moves between the two commits, the first summary stands. Somebody who never had media, and hangs up while an end is pending, is given the time until that commits.
So is somebody who hangs up in an outage that ends in a new era, up to her owner's death, since the standby bills her by its last reading. A model that tested the fix found that too late for a repair, and `TestANewEraBillsNoTimeAfterSomebodyHasHungUp` is marked.
