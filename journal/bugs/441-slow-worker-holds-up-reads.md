# 441. A worker that was slow to answer held up every read of its room

**Found by** a model that tested the fix of [395](395-room-reads-unbounded.md), which caused it.

**Showed as** 429 for 46 of 80 reads, after 5 s each, while an app polled `?include=connections` twice a second through a gateway that could not reach the room's worker.

**Cause.** The call asked the worker while it had the room's only turn, for up to a second.

**Fix.** It asks before it takes the turn. Calls that overlap share one question, so the worker still gets one at a time from each gateway.

**Test.** `TestAWorkerThatIsSlowToTellOfConnectionsHoldsUpNoOtherRead` failed before, and the finder's probe now has 80 answers of 80. `TestConnectionsGoToTheCallsThatAskedForThemAndNoOthers` is for the sharing of descriptions.

**Cost.** A call's connections can be from one round trip before it came.
