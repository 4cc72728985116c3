# 1140. Firefox recovered slowly behind many TURN servers

**Found by** a model that measured [standbys](../standbys.md), and left with no known cause.

**Showed as** a long gap at the fifth or sixth kill of one call, with six TURN URLs. It was 13 and 18 s then, and 2.7 to 2.9 s in our four runs.

**Cause.** Firefox needs an ICE restart for each new standby. coturn's log showed 24 allocations each time: six URLs, two networks, and RTP and RTCP. Most of the earlier ones stayed open.
With about 120 open, Firefox's ICE log said that every new candidate had "failed to initialize". It then had no pair to the standby, and the next crash cost a new connection, after the SDK's wait of 3 s.
We did not find which of Firefox's limits that is. If the new connection gets no sockets either, the SDK waits 10 s more, which would explain the first figures.

**Fix.** The SDK counts Firefox's allocations. From 90 on, if the call goes through TURN, it replaces the connection while that still works.

**Result.** In calls with seven kills, the longest silence was 179, 216, 573 and 2,818 ms, against 2,718 ms without the fix. Three of the four shared their cores with each other.
In the slow one a kill came right after the replacement, probably before there was a pair to the standby. That is still open, and has no test.

**Wrong guess.** The first log had 168 allocations, which is what seven restarts would make if each added six more servers. Counting by time showed 24 each.

**Test.** "a Firefox on a relay path asks for 1 new connections once its TURN sockets run short". The call with real kills depends on the machine's networks, so it is not among the regular tests.

**Cost.** A handshake, with a pause of 0.2 to 0.6 s, for every 90 allocations.

**Not tried.** Firefox's late return from an outage is in the same row of the list. [Bug 500](500-firefox-runs-out-of-connections.md) has its cause, and what was tried then.
