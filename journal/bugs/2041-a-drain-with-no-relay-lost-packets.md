# 2041. A drain with no relay lost a LiveKit client's packets

**Found by** a model that tested the fix of bug 1621. It lost 28 reliable packets once.

**Shows as** 22, 45 and 56 lost packets, in three runs of three, with livekit-client sending 100 a second.

**Cause.** With no relay, each handoff has the client resume. The script's balancer sent that resume to the other gateway, which does not have her DTLS connection, so she joined again. The client repeats nothing after a new join.
With a balancer that keeps her on one gateway, as the manual asks, four drains and two kills lost none.

**Fix.** That of [bug 2213](2213-a-resume-worked-at-one-gateway.md).
