# 2482: the audit took two connections' routes for one sequence

**Found by** `TestTheJudgeCatchesDoctoredRecords`, whose true record broke `P5 sequence` in 2 of 3 runs on quiet cores.

**Cause.** After an outage a client had two connections, and its new owner attached both and then rolled a slot. Each brought the old SSRC and then the new one, the second 1.7 ms after the first.
The judge read them in order of arrival, and saw the slot go back. The Go client ignores an SSRC that is below its newest. We did not trace why this had become frequent.

**Fix.** A lower route passes only if it is of the same epoch, on another connection that was already open, within a second, and not below that connection's own last one.
`TestARouteMayLagOnlyBehindAnotherOpenConnections` has a case for each condition.
