# 150. A room that was lowered for a rollback panicked, or forgot

**Found by** a model that tested the fix of [32](032-too-new-for-every-worker.md) with the released binary.

**Showed as** three things after a rollback to 024a566. One change of grants made the room panic on every owner. A reload with an old token undid an attribute that the API had set.
And after upgrading again, an old decision about an attribute beat a later one.

**Cause.** Lowering changed the version's number and nothing else. The second version then met an override with no change in it, did not look where the third keeps attributes, and copied the third's fields along without keeping them true.

**Fix.** Each person's record is rewritten in the second version's terms, and nothing of the third is left in it.

The finder then read a hole in that: those with decisions now swell the list of formers, and a room that rose again kept only the first that it cut. It keeps them all.

**Test.** `TestDecisionsOutlastALoweringAndARaise`, `TestALoweredRoomKeepsItsDecisions`. `TestALoweredRoomsPeopleHaveNoFieldOfTheThirdVersion` draws random meetings, and so also catches a field that is added later. The finder's three scripts are right.

**Cost.** A lowered room has the second version's memory, with bugs 25 and 27.
