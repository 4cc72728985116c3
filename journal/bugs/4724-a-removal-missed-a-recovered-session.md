# 4724. A removal missed a session that had been recovered

**Found by** seeds 502 and 968 of `TestRandomSchedulesOfEras`, among 1,000.

**Showed as** somebody joining again by herself after the app had removed her. A new era had lost her session, her gateway had it recovered, and she slept through the removal.

**Cause.** A recovered session names no identity, so the log had no record of her for the removal to mark. Her client fetched a fresh token, which the removal let pass.

**Fix.** The removal of an unknown identity makes that record. A join that continues an earlier meeting's session is then refused, and one that the app asks for is not.
We first meant to compare the removal's time with the era's. But an era can be ahead of the clock, and a second one would have hidden the removal.

**Test.** `seeded.TestARemovalHoldsAgainstASessionThatWasRecovered` failed without the fix.

**Cost.** One small record for each such removal. It needs version 7.

Our first fix made the record only once the meeting had recovered some session, and so missed a removal that came sooner. `TestARemovalHoldsAgainstASessionThatIsRecoveredAfterIt` failed with that condition.

Seed 2934 then showed a fault of the checker's, which took a call's logged refusal for an event that no log may have before its first meeting.
