# 301. A rejoin took its own stay for a phone's, and a phone's for its own

**Found by** a model that read the fix of [200](200-rejoin-bound-to-nothing.md), as two leads. The seeded simulation of eras found the second too. A model that recorded clients' requests showed it on real processes, and found the third. The first was reproduced only in virtual time.

**Showed as**

- `GONE` for a client whose first rejoin went through an older gateway or worker and lost its answer;
- a laptop that replaced its owner's phone after two eras that each lost the room;
- a guest's laptop that missed her admission, and later replaced her phone.

**Cause.** A stay gave way only to a join that continued the same id. Older servers drop that field, ids begin again in each log, and a guest has none.

**Fix.** The log keeps the continued stay's meeting too, and the later meeting wins. Otherwise a stay gives way only until it has keys or has made a request, after which its client would name it.
Until then, one that came through an older server gives way to any rejoin, and any gives way to a guest's.

A model that tested the fix found that it held for a guest only in a meeting's first epoch, since she names the epoch of her wait and not the meeting's life. The test now moves the room first, and failed so.

**Tests.** `TestARejoinWhoseAnswerAnOlderGatewayLostKeepsNobodyOut`, `TestAGuestWhoMissedHerAdmissionRejoinsOnlyAsHerself` and `TestSessionsOfTwoLostLogsAreToldApartThoughTheirIdsAreAlike` failed before.

**Cost.** A guest's rejoin, or during an upgrade anybody's, can replace a phone that has joined and has yet to finish its handshake.
