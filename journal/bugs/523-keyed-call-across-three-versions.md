# 523. A keyed call took effect twice across an upgrade of the gateways

**Found by** a model that followed the operator's manual.

**Showed as** an attribute set back to the value of an earlier call. That call had gone through a gateway of 024a566 to a worker of 9036f28, and its repeat through an upgraded gateway.

**Cause.** Ours. The first version's worker knows no identities, so the gateway asks again by the person's id. The fix of 36 gave that second command an id which does not depend on hers, and so differs from the one that 024a566 gives it.

**Fix.** With a key, the gateway first asks under the older id, with a change for nobody. The owner answers with the first outcome, or refuses it.

**Test.** `TestACallThatTheSecondVersionMadeByAPersonsIdIsNotMadeAgain` failed before.

**Cost.** One more commit for a keyed call about a person, only in a room whose first try met the first version.

**Left.** After a reload she has another id, and no log says which one the first try used. `TestACallThatTheSecondVersionMadeByAPersonsIdIsNotMadeAgainAfterHerReload` is expected to fail.
