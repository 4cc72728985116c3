# 1408 and 1409. A call that was held up acted on what came after it

**Found by** a model that tested the admin API with packet loss at one gateway.

**Showed as.** With no repeat at all, an end reached the next meeting, and an unlock for one meeting was saved (1408). A readmission lifted a removal that was made 2 s after it (1409).

**Cause.** A first try was dated by the log position in the store's answer to the gateway, which we had taken for exact. It is exact only for the moment of that answer. Removals have no position, and were compared only with repeats.

**Fix.** Something also counts as later than a first try if its time is over 50 ms later. Going by time alone would be simpler, but a gateway and an owner read the shard's clock with different delays, so a call could then miss the meeting that its own app had just started.
The readmission gets 409 rather than 503, since a fresh try would lift the removal.

**Test.** `TestAFirstTryThatFoundItsRoomLateIsForTheMeetingOfItsOwnTime` and `TestAReadmissionThatWasHeldUpLiftsNoLaterRemoval`.

**Cost.** Within those 50 ms either order can still result. This fix caused [bug 1522](1522-a-far-gateway-dated-calls-early.md).
