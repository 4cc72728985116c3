# 3. Keys were used again after a rollback that no server had seen

**Found by** the journal, as a limit. Two models then showed it on real processes.

**Showed as** packets that shared a key and index after a whole site was restored, and clients that went on in a log which lacked what they had read.

**Cause.** A successor took the log's index ceilings as the highest ever used. Only running servers could say otherwise.

**Fix.** Keys outlive a comparison of logs only if the room's owner ran through it, and [vouched](../store-histories.md). A ticket carries a commit, so a client's can start an era. A resume from past a break gets `REJOIN`.
`recover --gone` beside an old disk is a comparison like any other. An era that repeats, because the clock is behind, is found by any witness, since its history differs. Those two were not run by themselves.
An owner that vouches may have been replaced in what was lost. It and its successors now keep out of that one's blocks and SSRCs.

**Tests.** On real processes: `TestKeysDoNotOutliveBothTheStoreAndTheirOwner`, `TestKeysOutliveAnOwnerThatRanThroughTheStoresRestart`, `TestATicketForAClaimThatTheLogLacksStartsAnEra` and `TestAClientThatKnowsMoreThanTheLogJoinsAgain`.
`TestKeysOutliveALineageOnlyIfTheirOwnerVouchedForTheLog` has the orders of claims. The probes `operator/k2` and `leads/index-twice-k2` are right in one run each.
The four tests in `worker/frozen_test.go` fail with the five mutants of those last rules, and Spin's case that was a known failure passes. That case was never shown on real processes: it needs a client that met the successor and still talks to the old owner.

**Cost.** After a comparison of logs each room logs one small entry. If its owner died first, each participant makes a handshake, and the meeting goes on. So do those of a room whose owner was an older build and crashed.
A resume with a ticket of an earlier history waits for one commit. A ticket is about 50 bytes longer, and each join seals its own.
After a comparison each slot in use rolls once within about a minute, which is a keyframe, and in a browser a round trip of silence. Somebody with no signalling loses the slot until she has it. The next crash moves the other slots.

**Later.** The skip was random, so two histories met with a chance of 1 in 4,000, and rooms of versions 1 and 2 did not skip. The ranges now form a [tree](../store-histories.md), in rooms of every version
(`TestOneSequenceOfClaimsAndSkipsLeadsToEachRange`, and `frozen_test.go` for version 1). Keys therefore last for three comparisons, and 15 moves after each. The next move is a handshake, even if it is a drain.

**Not fixed.** [What older builds decide](224-restore-in-an-upgrade.md).
