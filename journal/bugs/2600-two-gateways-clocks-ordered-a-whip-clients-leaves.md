# 2600: a WHIP client's leave was refused by a gateway whose clock was behind

**Found by** a search for every use of wall time in the servers.

**How it showed.** Any gateway may get a WHIP client's `DELETE`, so it numbers that request by its own clock. An owner refuses every counter up to the last that it has refused.
If one gateway's leave was refused in an outage and that gateway died, the repeat through a gateway with a slower clock was refused too, and the encoder stayed until it timed out.

**The fix.** That rule keeps a refusal final. No gateway takes the refusal of such a leave for final: it answers 202 and asks again. So the owner now takes the leave of a client without signalling under any counter that the log has not decided.

**Test.** `TestAnEncoderCanLeaveThroughAGatewayWhoseClockIsBehindTheLastOnes` failed without the fix.

**What the search left.** These still set a time on one server and read it on another. Each is a credential's expiry, or outlives its servers, so no one log could judge it.

| What | Margin |
| --- | --- |
| A LiveKit client's renewed token, and TURN credentials | Each is renewed minutes before it expires |
| A pass of version 5 | 15 minutes, and only during an upgrade |
| A backup's date, against a shard that was founded again | A write from that shard's present era is kept whatever its date |
| The order of `events.lost` notices that are about no room | They say the same |
