# 58. A gateway's restart threw out guests whose tokens had expired

**Found by** four models, each on its own.

**Showed as** `unauthenticated: the token expired` for a guest who was still listed, whose admission was then acknowledged for nobody.

**Cause.** A guest repeats her join on each connection, and the gateway checked its token's time again.

**Fix.** A repeated join with a genuine but expired token goes to the owner. It holds there only for a participant's secret, or for a guest who has waited with that very token, and it has no room made. That serves released clients, and those with
a fixed token. If it is refused all the same, both clients ask for a fresh token once.

**Tests.** `TestAnExpiredTokenHoldsOnlyForTheJoinThatWasMadeWithIt`, `TestARepeatedJoinWithAnExpiredTokenIsLeftToTheOwnerAndMakesNoRoom`, `TestAJoinThatOutlastsItsTokenAsksForAnotherOnce` and its twin in the SDK fail without it.
The probes `client/guest-token` and `sdk/guest-token` were wrong and are right.

**Cost.** Such a token is verified twice.

**A wrong turn.** The first draft knew a guest by her secret alone. She could then have brought any expired token for that room, such as a moderator's.
