# 526. A store node left no receipt with a peer that took a second to reach

**Found by** a run of the tests beside other work, in which `TestAReceiptIsLeftWithAPeerThatIsSlowToReach` failed.

**Showed as** no quorum after a clean restart while a third node was down, and `no other voter answers` in the log.

**Cause.** The fix of [6](006-clean-restart.md) gave the handover 3 s, but the search for a keeper kept the 1 s of any survey. The test's 450 ms and a handshake on a busy machine took longer.

**Fix.** The node surveys up to three times. A dial outlasts the survey that began it, and serves the next.
One survey of 3 s would have lengthened each restart beside a silent node by 2 s.

**Test.** The same test with a delay of 1 s failed before.

**Cost.** A stop takes 2 s longer if no voter answers at all and one is silent.
