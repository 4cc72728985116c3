# 1209. A gateway that woke carried out a join that had been given up

**Found by** a model that tested LiveKit's clients.

**Showed as** `DUPLICATE_IDENTITY` for a client that had timed out at a paused gateway, and had joined at another.

**Cause.** A LiveKit or WHIP request states no age, so it counted as new whenever the gateway read it.

**Fix.** The gateway asks the kernel when the request arrived, and the room's order of joins does the rest. A join whose client goes away is withdrawn.

**Test.** `TestAnOfferThatLayInAPausedGatewayReplacesNoLaterOne` fails without it.

**Cost.** One system call for each such join. It needs Linux, and cannot see time that a request has spent in a proxy.

**What failed.** The first try asked the gateway's wrapper of the connection, which has no socket, and so always got 0. The test caught that.
