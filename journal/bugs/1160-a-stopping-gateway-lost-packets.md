# 1160. A gateway that stopped lost its LiveKit clients' packets

**Found by** a model that read the known issues.

**Showed as** reliable packets that were missing in both directions after a planned stop, with no error.

**Causes.** The gateway sent each client away at once, with the packets that SCTP had acknowledged still waiting to commit. And what others sent until she had joined again went to a stay that had ended.

**Fix.** A call is now sent away only when its channels are empty. From then on it passes no message on, and her last token has the stay's secret and that position. The gateway leaves her stay in the room.
Her next join replaces it in one commit. That gateway then resumes the old stay, reads its feed to the end, and delivers those messages first. The room needed no change.

**Tests.** `TestAGatewayThatStopsLosesNoPacketThatItHasOrIsOwed` plays all four SDKs, and fails without either half. `TestAnEvictionWaitsForThePacketInHandButNotForEver` has the bound.

**Cost.** A gateway with such clients takes up to 0.75 s longer to stop, 5 s longer if one sends without a pause, and 20 s longer in a store outage. A client that does not come back is listed for 10 s. Her old stay now ends as `replaced`, as it does after a gateway's crash.

**What failed.** Our first test sent 800 packets to build a backlog. The test's page takes its commands one by one, and drops those that come during a rejoin, so Firefox lost packets that it had never sent.
We also first took 10 ms of silence for an empty channel, which on a real network is less than the pause between two of SCTP's windows.

## A gateway that crashes, freezes or is cut off

These SDKs empty their send buffers when they join again, so only moving the SCTP association could save those packets. [That came later](../moving-calls.md).
The Go SDK's 35 s are a wait that [no server can make short](../frozen-processes.md): it reacts only to a closed WebSocket, or to 15 s without ICE.

## The failures on crowded cores

The four handoff tests passed all 16 cases when four ran at once on four cores, and `TestAGatewayAndAWorkerFreezeBehindAProxy` passed 24 of 24 beside them.
With all 16 at once, 13 failed. Workers then stood still for 60 to 540 ms several times a second, and round trips on loopback reached 1.7 s.

| Failure | Traced to |
| --- | --- |
| Gaps over the bounds, and a change refused for want of a store | The starvation, by all appearance. We did not follow each gap |
| Message 78 in the place of 0 | `rtc-node` took 27 s over a resume, and joined again. That is the loss above |
| No picture from `rtc-node` for a minute, three times | Not traced. It was before any fault |
| A listener behind the proxy made a new transport | In the one case that we followed, a stalled worker was failed during her first handshake, before the test's own fault |
| Listeners played a frame of sound after a later one | A takeover from a starved owner, once in 40 runs. That is a bug of its own, number 1480 |

**The Go SDK at a crash.** It now gets all that its gateway had [yet to send](4042-packets-came-twice-after-a-long-outage.md). What had been sent and lost is harder, since a successor does not know its TSNs.
At first the owner kept her last 32 datagrams, and sent them again when a successor asked it to recall.
With 30% loss for 300 ms before each of 7 crashes, the Go SDK then missed 2 of 2,605 packets, where it had missed 25. That was one run of each.

That copy could be lost too. A successor now [finishes sending those packets](2660-a-skip-releases-a-later-packet.md), and the owner keeps no datagrams. The test is `TestTheGoSDKGetsAPacketThatTheNetworkLostBeforeACrash`.

If the worker crashed too, she also missed all that others sent between the room's takeover and her resume. An owner that has had no other session of hers cannot have fed those to a gateway, so she now gets them (`TestTheGoSDKGetsWhatANewOwnerHasLoggedBeforeHerResume`).
What had committed before the takeover and had not reached her is repeated too, unless she has been sent lossy packets: see [bug 4522](4522-packets-come-twice-if-the-worker-crashes-too.md).
