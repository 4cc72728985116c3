# 82. Behind gateways that are short of network or CPU, joins got no word and clients kept redialling

**Found by** models that ran overloads.

**Showed as** 936 redials by 300 clients after their link of 2 Mbit/s had been jammed for 10 s, and a join with no word for 34 s.

**Fix, in part.** A gateway that is short takes new connections last, so only the client can speak. The Go client calls `OnWaiting` when a join is not in after 5 s, as the SDK's `connect` fails after 15.
That gets nobody in sooner. `TestAJoinThatNoGatewayAnswersIsSaidToWait` fails without it.

**The redials.** A pong that was 300 ms late counted as silence, and each move throws away what was in flight. Now a client that hears its worker, and so can miss no handoff, gives a pong 5 s
if it has asked for nothing, or if its gateway was slow already. Media that stops brings the short wait back. `TestAClientThatNeedsNothingAddsNoDialToAJam` failed before.
`TestAPongThatCouldWaitIsDueAsSoonAsTheClientNeedsItsGateway` bounds the price, and the SDK has both rules and their tests.

The jam is four times what the link carries, so its backlog alone takes 30 s. These are all the runs of it, one each:

| Client | Redials | Calm again, in seconds from the probe's start |
| --- | --- | --- |
| Before | 931 | 85 |
| Patient only while it needs nothing | 797 | 85 |
| That, and a slow dial taken for the round trip | 684 | 86 |
| That, and patience that doubles at each false alarm | 530 | 79 |
| The third row's, and patient while the round trip is long | 348 | 74 |
| **The fix** | 475 | 80 |
| Never leaves a gateway by itself | 117 | 60 to 65 |

The fifth row would slow the recovery from a crash after any slow dial, so the fix only borrows its second half.

**Cost.** An idle client misses its feed behind a frozen gateway for 10 s, and not 5. On a path with a round trip of over 300 ms, a request waits 5 s there.

**Left.** Half of the redials. A jam's first late pong looks like a frozen gateway to a client with a request, and every client in this jam has one. `TestARequestThatMeetsTheStartOfAJamAddsNoDial` is expected to fail.
It and `TestAPongThatCouldWaitIsDueAsSoonAsTheClientNeedsItsGateway` show a client the same things for 600 ms, and want opposite answers. Three more rules were tried, one run each, and none was kept:

| Client | Redials | Calm again |
| --- | --- | --- |
| The fix, on that day | 592 | 81 |
| Stays if the other gateway's dial is slow too | 528 | 82 |
| Gives every pong 5 s while it hears its worker | 383 | 79 |
| Gives it 15 s | 166 | 63 |

Only the last shortens the jam, and it would hold every request behind a frozen gateway for 15 s, where it now waits about 0.6 s.

The slow takeover is [bug 172](172-routes-in-a-jam.md), and the gaps are mostly [bug 173](173-stale-feed-in-a-jam.md).
