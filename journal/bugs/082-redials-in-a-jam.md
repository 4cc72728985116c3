# 82. Behind gateways that are short of network or CPU, joins got no word and clients kept redialling

**Found by** models that ran overloads.

**Showed as** 936 redials by 300 clients after their link of 2 Mbit/s had been jammed for 10 s, and a join with no word for 34 s.

**Fix, in part.** A gateway that is short takes new connections last, so only the client can speak. The Go client calls `OnWaiting` when a join is not in after 5 s, as the SDK's `connect` fails after 15.
That gets nobody in sooner. `TestAJoinThatNoGatewayAnswersIsSaidToWait` fails without it.

**Left.** The redials: [bug 62](062-thin-link.md)'s rule changed little (903). A pong that is 300 ms late counts as silence, and each move throws away what was in flight.
A client that hears its worker and has asked for nothing could wait far longer. That would also double the time for which an idle client misses its feed behind a frozen gateway, and was not tried.
`TestAClientThatNeedsNothingAddsNoDialToAJam` is expected to fail. The slow takeover is [bug 172](172-routes-in-a-jam.md), and the gaps are mostly [bug 173](173-stale-feed-in-a-jam.md).
