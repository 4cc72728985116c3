# 302. After a restore, calls hung for good on a claim that the store had lost

**Found by** a model that tested the store.

**Showed as** 12 clients without media or an answer for as long as anybody watched, and newcomers to their rooms too, in 4 runs of 4. The gateways had restarted in the outage before the restore.
The same followed when a store that had been founded again came back on its first disks.

**Cause.** A gateway that had never heard the store replaced each ticket by one with no commit, so nobody was left to start an era. And a room followed a ticket's claim above anything that the store said.

**Fix.** A new ticket keeps the furthest commit of those that the room's clients showed. The store's answer outranks any claim that was known before the question (`session/rollback.go`).
Whoever was served under a claim that it lacks waits 2 s for an era. She is then told to join again, or gets `GONE` if the room's epoch is below hers, since her gate would drop all that came.

Meanwhile the gateway tells the store of her claim. If its epoch is above the room's, that starts an era, so `GONE` is left for a leader or gateway of an older build.
We had first rejected this, since a ticket of another store with the same keys could end every meeting. But the claim must be of the room's era, whose number is the second in which it began, and the ticket must name this store.
At first it only had to be of no other listed shard. A model that tested that started a needless era with one sleeper's ticket, after a change of shards under 024a566, and she entered the name's next meeting: shards that start together have the same era.
So a released gateway's ticket, which names no store, starts none (`TestATicketThatNamesNoStoreStartsNoEra`), and `TestAClientWithAnOlderTicketForALostClaimJoinsAgain` is expected to fail.
`TestAClientThatHasSeenAHigherEpochThanTheLogJoinsAgain` and `TestAClaimThatTheLogLacksStartsAnEra` failed before. The runs on real processes used a ticket of 024a566, so what is left of this rule has not had one.

**Tests.** `TestAGatewayWithoutTheStorePassesOnATicketsCommit` and `TestATicketForALostClaimStallsNobody` failed before. On real processes all 12 are back in a new era, and in the second case the three calls end with that reason.

**Later.** Once the room's epoch had passed the lost one, such clients resumed, and their feeds went on in another log. A model that tested the fix showed that with a gateway that was cut off across a drain,
and with tickets of 024a566, whose commit is older than their claim or missing. Epochs alone cannot tell two histories apart, but their workers can: one that lived in both would have started an era.
The log now lists who had its last 16 epochs, and a resume says who served it (`room/owners.go`). `TestAResumeFromALostClaimCrossesNoBreak` failed before. It needs the resume's gateway and worker upgraded.

**Cost.** Up to 350 bytes in a room's snapshot, and 10 in each resume.
