# 4600. An idle client was slow to leave a frozen gateway

**Found by** runs of one cell on separate machines.

**Showed as** gaps of 3.5 to 8 s after the loss of a zone, for people who played nothing and whom their new owner could not nominate.

**Cause.** Somebody who has a standby takes the silence of her worker and her gateway for a stall of her own network. She pings after 2.4 s, and waits 1.2 s for the pong, or 5 s if her connection has been slow.
That [keeps a stall from becoming a jam](../jams.md), but nothing could show her that it was no stall.

**Fix.** Half a second after a crash's claim, each standby that is left sends its routine check early, with the new epoch. A Go client that has not heard of that epoch pings at once, and waits 300 ms.
A page cannot read the check, but Chromium counts it. One that comes while the worker is silent ends the SDK's patience, so it dials within about 1.7 s of the crash.
Firefox counts no checks, so it has no such patience: it pings after 1.2 s, and waits 300 ms. That was tested on a virtual clock, and not timed in Firefox.

**Not chosen.** The client could ask its standby when the worker falls silent. That adds two packets for everybody to each stall, and a page cannot send a check.

**Cost.** A check and its answer for each person of a crashed worker, in place of her next routine pair. A stall adds nothing for the Go client. We estimate that 3% of idle pages take a routine check before a stall for the sign. An idle Firefox dials again in any stall of over 1.5 s, as a browser with no standby does.

**Left.** Nobody is told if both standbys are lost, so Chromium and the Go client then still take about 3.6 s. `client.TestAnIdleClientLeavesAGatewayThatFrozeWithAllThreeWorkersWithinTwoSeconds` is marked for that.

**Tests.** `client.TestAClientThatMissedATakeoverLeavesASilentGatewayAtOnce`, `ice.TestAStandbyTellsOfATakeoverOnce`, `seeded.TestTheSecondStandbyTellsOfACrashAndOfNothingElse`, `reach.test.ts` and `media.test.ts`.
