# 800. A successor sent on SSRCs that its clients had not been told of

**Found by** `make audit SEED=3423056270`, as the first open find of [705](705-the-audits-runs-and-open-finds.md).

**Showed as** paused tiles for about ten viewers, for up to 4.9 s after a kill while every gateway was frozen. One of the two runs also had gaps in a heavy drain 46 s later.

**How we traced it.** The seed passed on six cores. So we played only `long-outage` and `worker-without-gateways`, seven times in two runs, and one of them left eight viewers without a picture for 2.1 to 2.2 s.
One viewer's tape showed a whole keyframe at 38.384 s, under an SSRC that was new to her, and the route that named it at 38.420 s. She had dropped the keyframe, and her request for another waited a second.

**Cause.** Slots [roll](../../docs/protocol.md#ssrc-changes) at the first crash after most store nodes have restarted, and when their indexes or picture ids would jump too far. Every other roll waits for the client's `Confirm`.
This one did not, because a client once could reach a successor only through its route. A standby's nomination needs no route, so media could now come first, and by a second if the gateways were frozen.

The client drops what comes under an unknown SSRC, and its transport-wide feedback calls that lost. In virtual time, with two of three tiles rolled and the route 1.1 s late, the successor took a perfect link for one of 221 kbit/s and paused all three.
Such an estimate is logged and stays, and rises only as far as the viewer's tiles need. So it would also bite later, when a heavy drain makes the cameras swell. A run in which we gave a third of the viewers 700 kbit/s had just those gaps, and the skipped packets of [801](801-a-drain-skipped-paced-video.md).
The first records were gone, so that they had this cause is an inference from the same symptoms in the same play.

**Wrong guesses.** The successor had logged no loss and no estimate, so we first looked for load shedding. But that line takes its figures from statistics that come every 2 s, and there had been none yet.

**Fix.** A slot that rolls at a crash sends nothing until it is confirmed, like any other. Its keyframe is asked for meanwhile. A drain hands that state on.
A nomination also carries the SSRCs, and the Go client confirms them by copying them into its answer. So its media still returns with no gateway, one round trip later.

| Other options | Why not |
| --- | --- |
| The client keeps such packets until the route comes | A browser cannot, and after a second they are too old to play |
| Ignore feedback until the client has resumed | It cures the estimate, but the keyframe is still lost |
| Do not nominate such a client | What she publishes would then wait for a gateway too |

**Tests.** `TestSlotsThatChangeSSRCAtACrashWaitForALateRoute` failed in both ways before. `TestSlotsWithNewSSRCsReturnThroughTheStandbyWithNoGateway` and `TestANominationTellsOfSlotsWithNewSSRCs` have the nomination. Both rules have a mutant.
Chromium and Firefox were tried once each way, with signalling and with it cut for 1.5 s, after all store nodes had been killed. Both played on the new SSRCs with no handshake.

**Left.** A browser learns of an SSRC only by its SDP, so a slot of its that rolls needs signalling.
