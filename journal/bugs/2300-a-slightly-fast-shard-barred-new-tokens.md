# 2300: a shard whose clock was a little fast barred new tokens

**Found by** a model that gave the seeded simulation wrong clocks, by reading.

**How it showed.** With the shard's clock 0.7 s ahead, a token that was signed just after a removal was refused as older than it.

**The cause.** `AgreedSkew` took any error of up to a second for none. A slow shard was covered by the owner's own lead, and a fast one by nothing.

**The fix.** If the gateway and the owner both find the shard over 50 ms ahead, that counts. Copies of the shard's clock only lag, so no delay can look like this. Replay is unchanged.
Dropping the margin in both directions was not tried, since every join would then log a few milliseconds of noise, by which moves are dated.

**Test.** `TestATokenFromJustAfterARemovalGetsInThoughTheShardsClockIsALittleFast` failed without the fix.
