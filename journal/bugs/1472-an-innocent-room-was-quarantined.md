# 1472. An innocent room was quarantined

**Found by** a run of the [whole fleet](833-open-finds-of-the-whole-fleet.md), for one room of 40,000.

**Showed as.** Twelve workers were killed, and the room went from one of them to another. A third owner died 30 s later.

**Cause.** The chance of such a history was worked out as if all three deaths were independent.

**Fix.** A death within 3 s of the claim no longer lowers that chance. A room that really kills so quickly is caught by its count of quick crashes, which is unchanged.
We thought of ignoring a death whose worker was last heard before the claim, but that is also true of a room that kills as it loads.

**Test.** `TestTwoOwnersThatDiedTogetherAreOneStrokeOfBadLuck`.

**Cost.** A room that kills now quickly and now slowly takes a death or two more. One that alone passes through three owners that die within 3 s of each other is still quarantined.
