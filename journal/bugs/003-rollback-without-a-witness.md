# 3. Keys were used again after a rollback that no server had seen

**Found by** the journal, as a limit. Two models then showed it on real processes.

**Showed as** packets that shared a key and index after a whole site was restored, and clients that went on in a log which lacked what they had read.

**Cause.** A successor took the log's index ceilings as the highest ever used. Only running servers could say otherwise.

**Fix.** Keys outlive a comparison of logs only if the room's owner ran through it, and [vouched](../store-histories.md). A ticket carries a commit, so a client's can start an era. A resume from past a break gets `REJOIN`.
`recover --gone` beside an old disk is a comparison like any other. An era that repeats, because the clock is behind, is found by any witness, since its history differs. Those two were not run by themselves.

**Tests.** On real processes: `TestKeysDoNotOutliveBothTheStoreAndTheirOwner`, `TestKeysOutliveAnOwnerThatRanThroughTheStoresRestart`, `TestATicketForAClaimThatTheLogLacksStartsAnEra` and `TestAClientThatKnowsMoreThanTheLogJoinsAgain`.
`TestKeysOutliveAHistoryOnlyIfTheirOwnerVouchedForTheLog` has the orders of claims. The probes `operator/k2` and `leads/index-twice-k2` are right in one run each.

**Cost.** After a comparison of logs each room logs one small entry. If its owner died first, each participant makes a handshake, and the meeting goes on. So do those of a room whose owner was an older build and crashed.
A resume with a ticket of an earlier history waits for one commit. A ticket is about 50 bytes longer, and each join seals its own.

**Not fixed.** The design's file lists what no rule can tell from a plain restart.
