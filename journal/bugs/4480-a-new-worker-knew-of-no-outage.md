# 4480. A worker that had just started knew of no outage

**Found by** the model that fixed [bug 4092](4092-a-successor-sent-on-a-left-ssrc.md), by asking who else could miss the outage.

**Showed as** a break of P5 behind a relay. A tile changed its SSRC in a store outage. The only worker was killed, and came back just as the outage ended. It sent on the SSRC that the viewer had left, before her resume had come.

**Cause.** A successor waits for each client's resume only after an outage that it has seen itself. A direct client cannot reach a worker that was never her standby without a resume, but a relay brings her at once.

**Fix.** A worker also waits if it cannot vouch for the store: the meeting is older than its own first contact with the store, and the last owner is not known to have outlived that contact by a second. If the time of the crash is unknown, that holds for the worker's first 10 s. Tiles are not moved to new SSRCs for this reason alone, since most restarts follow no outage.

Treating each worker's first 10 s as the end of an outage would have been simpler. But a worker that has been added, or has come back, is soon a standby, and its takeovers would then need signalling.

**Tests.** `owner.TestANewWorkerDoubtsTheLogOfAnOwnerThatItHasNotSeenOutliveItsStart` and `plane.TestAWorkerThatIsTooNewToKnowOfAnOutageWaitsForAResume` have the rule, and were written with it. The scenario above counted one `sequence_regressed` before, and none in two runs after.

**Cost.** After the restart of a cluster's only worker, a relayed client's media waits for her resume, or half a second. In that scenario the gap was 1,594 ms before, and 1,609 and 1,624 ms after.
