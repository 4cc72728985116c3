# 301. A rejoin took its own stay for a phone's, and a phone's for its own

**Found by** a model that read the fix of [200](200-rejoin-bound-to-nothing.md), as two leads. The seeded simulation of eras found the second too. Both were reproduced in virtual time, and not on real processes.

**Showed as**

- `GONE` for a client whose first rejoin went through an older gateway or worker and lost its answer;
- a laptop that replaced its owner's phone after two eras that each lost the room.

**Cause.** A stay gave way only to a join that continued the same id. Older servers drop that field, and ids begin again in each log.

**Fix.** The log keeps the continued stay's meeting too, and the later meeting wins. A stay that came through an older server gives way until it has keys or has made a request, since until then its client may not know of it.

**Tests.** `TestARejoinWhoseAnswerAnOlderGatewayLostKeepsNobodyOut` and `TestStaysOfTwoLostLogsAreToldApartThoughTheirIdsAreAlike` failed before.

**Cost.** During an upgrade, a rejoin can replace a phone that has joined and has yet to finish its handshake.
