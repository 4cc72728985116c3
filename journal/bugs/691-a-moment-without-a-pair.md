# 691. A moment without an ICE pair was held against the worker

**Found by** a browser test that failed in three runs of five on three cores: an idle Firefox was listed as poor, and by turns away.

**Cause.** Firefox restarts ICE to add a standby, and its statistics name no selected pair for 20 to 170 ms. The SDK took that for the start of a loss, which only traffic from the worker could end.
The test's emulated link changes the worker's port, so the SDK counted no traffic there, and reported its checks as unanswered for good. Without that link the next packet cleared it.
We first suspected the round trip that Firefox reports, which was right.

**Fix.** The doubt also ends when its reason does: the browser has a pair again, and no check is unanswered. `reach.test.ts` holds that.
