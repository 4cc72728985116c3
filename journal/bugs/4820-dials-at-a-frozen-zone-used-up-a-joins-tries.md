# 4820. Dials at a frozen zone used up a join's tries

**Found by** [the whole fleet](4761-what-the-whole-fleet-still-misses.md), where five joins to large rooms were refused with "this room has its share of the gateway's connections" while a zone was frozen.

**A wrong guess.** We thought that a gateway did not pass this refusal on, as it does [the others](4680-a-full-gateway-refused-joins.md). It does, if the join says `probe`.

**Cause.** A client stopped saying so half a second after the first gateway had passed it on. That limit gets it a true answer within a second on a slow link. But a dial at a frozen gateway is given 300 ms and two
dials' time, so one or two of those used the half second up. The next full gateway then refused, though another had space. A frozen zone is also just what fills gateways.
The run kept no logs of its clients, so it is an inference that those five joins went this way.

**Fix.** Both clients count only the time of the connections that answered.

**Tests.** `client.TestAJoinIsStillPassedOnAfterDialsThatGotNoAnswer`, and "a join is still passed on after dials that got no answer" in the SDK's `session.test.ts`.

**Cost.** The wait after a refusal no longer counts either. So a join that was refused once may be passed on up to three more times, where it used to be refused at once.
