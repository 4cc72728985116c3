# 1278. A guest's withdrawal let her in

**Found by** a model that tried to break the fix of [1030](1030-a-join-that-was-given-up.md), which caused it.

**Showed as.** A guest waited on two devices, was admitted as the store failed, and closed one of them. After the outage the closed one joined and left, and the other was told that she had joined elsewhere.

**Cause.** A withdrawal reached the owner as a join whose token had expired. A guest may outlast her token, so for an admitted one that was a join like any other.

**Our wrong guess.** The design's review had said that this could happen. We took a moment's stay for harmless, and did not think of her second device.

**Fix.** The gateway now marks a withdrawal. Unless it finds a stay, the owner refuses it and all its copies, and takes a waiting guest off the list if she has no other join.

A worker of the last release ignores the mark. So until an upgrade is finished, a gateway only hangs up for a guest who withdraws, as that release did.

**Cost.** During an upgrade she stays on the list for 5 s more, or for 30 s if she was admitted.

**Tests.** `TestAGuestsWithdrawalEndsOnlyThatJoin` and `TestAnOlderWorkerIsSentNoGuestsWithdrawal`.
