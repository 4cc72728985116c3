# 85. Bystanders of a crash had gaps of 200 ms

**Found by** `scenarios/silent-storm.yaml`: 14 people in one run of three on an idle machine, which was void.

**Cause.** Bystanders [wait in the loops](../takeover.md#many-small-rooms). Each room has its share of a pass, but nothing bounds the sum over many rooms.

**Open.** `TestATakeoverOfManyRoomsHoldsUpNoBystander` is marked as expected to fail.
