# 62. On a thin link a join never ended, or a client redialled every second

**Found by** a model that tested the Go client.

**Showed as** a roster of 1.6 MB that was downloaded 15 times over 1 Mbit/s, and never to its end. At 500 kbit/s, a client with a request pending made 82 connections in 90 s, and fell ever further behind.

**Cause.** A pong waits behind the message ahead of it, and only whole messages count as a sign of life. The patience for a pong stopped doubling at 9.6 s. And any message on a connection a second old set it back,
though the next would take as long.

**Fix.** One rule for both clients. The patience doubles with no limit, so the time that is wasted stays within a small multiple of the message's own. A message sets it back only if no pong is due.

Counting bytes would waste nothing, but a browser cannot. Setting it back only at a pong would leave a busy client, which never pings, slow to leave its next dead gateway (`TestOneSilentGatewayDoesNotSlowTheLeavingOfTheNext`).

**Tests.** `TestARosterOfAnySizeGetsThroughAtTwiceItsTimeOrSo` and `TestABacklogOnAThinLinkIsReadThoughARequestWaitsBehindIt` fail without it. The probes `client/big-roster` and `client/thin-feed` are right.

**Cost.** After more than six gateways in a row that accept a connection and then say nothing, the next such one is trusted for longer than 9.6 s.

**The SDK** has the same two rules. Its `connect` also waits 15 s beyond the patience of a connection that follows a silent one, until that patience passes 40 s, so a gateway that never speaks still ends it.
The cases of a 13 s roster and of a slow feed in `session.test.ts` fail without the rules. No browser was run on such a link, and no test covers the timer of `connect`.

**A guest** is never attached, so her patience never went back, as a model that read the fix saw. A `WaitingRoom` now counts as an `Attached` does (`TestAGuestWhoHasHadAPongLeavesASilentGatewayAsSoonAsAnybody`).
