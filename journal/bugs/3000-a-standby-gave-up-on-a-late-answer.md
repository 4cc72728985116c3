# 3000. A standby gave up on a late answer

**Found by** tracing the people who still waited for seconds when a zone was lost, after [the standbys of drained rooms](2750-a-zone-lost-during-a-drain.md) were mended.

**Showed as** gaps of 3 to 6 s for 0.2 to 2% of the people, a few in each room. Each believed that she had a pair with the standby, and the room did go there, but no nomination came.

**Cause.** A standby tries a new pair three times within 0.85 s, and then forgot it. A client that was stalled for that long, as in a rush of joins, read the checks afterwards and answered them.
It then counted on the pair until it missed a routine check, 20 s later, and meanwhile gave a silent gateway 3.6 s.
An answer that came just in time did harm too. Its delay was kept as the round trip for the whole call, so a lost nomination was repeated that much later.

**Fix.** A standby takes the answer to its last check for 10 s more. It sends nothing in that time, and an owner does not take such a pair, so a replayed check gains nothing. The answer to a routine check may now lower the round trip.

**Result.** With 5,900 people, the longest gap at the loss of a zone was 571 and 584 ms, where the same two scenarios had 5,968 and 5,044.

**Test.** `TestAStandbyTakesAFirstAnswerThatAStallHasHeldUp` failed before, in both ways.
