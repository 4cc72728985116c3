# 1034. A refused offer ended its identity's call

**Found by** a model that tested who gets into a room.

**Showed as** a browser that was replaced by an offer which then got 501. An encoder that had lost `publish` replaced itself and left, after which the grant could not be given back.

**Cause.** The gateway joined first, and only then learnt whether there was a relay and whether the tracks were allowed.

**Fix.** The join brings its tracks. The owner judges them and looks for a relay before it logs anything, and all the entries commit together. Grants can also be changed for somebody who has left, since [1042](1042-stepping-out-escaped-decisions.md).

**Test.** `TestAnOfferIsJudgedByTheGrantsThatHoldAndReplacesNobodyIfRefused` fails without it. So does `TestARefusalNamesItsCauseAndLetsNobodyIn`, which used to wait for the refused participant's leave.

**Cost.** None: an offer now takes one commit in place of three. A worker of the last release ignores the tracks, so under one the old order remains.

**What else was considered.** Sending only the sources would have checked the grants, but an outage between the join and a track would still have made a 503 of a join that had committed.
