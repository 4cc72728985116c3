# 2810: a slow shard barred a token that was signed after a removal

**Found by** a model that tested tokens on shards with wrong clocks. With the shard 3 s behind, 8 of 8 tokens from 100 ms after a removal were barred, though every other clock was right.

**The cause.** A room learns from each `iat` how far the app's clock is ahead of its own, and adds that lead again, up to a second, since a token is older than it looks. A slow shard looked like a fast app.
The mirror image was there too: the lead was never below 0, so a fast shard hid an app's real lead, and a spare token got in.

**The fix.** The lead is still measured against the room's clock, and may now be negative. The margin counts only what is left of it once wall time's own lead is taken off.
Measuring against wall time was the other way, but the stored figure would then depend on which worker had the room. It changes replay, so it holds from version 6.

**Test.** `TestARemovalTellsAnAppsClockFromAShards` failed without the fix, for a shard 3 s or 300 ms slow, and for one 3 s fast.

**One case was left,** and the same model found it. When every store node restarts, the shard's clock leaps to wall time, and the stored lead then barred fresh tokens for the old error.
The lead now falls by such a leap, and a command that finds no skew says so too. It never rises with the skew, since one gateway with a wrong clock makes that come and go. `TestAFreshTokenGetsInOnceASlowShardsClockHasLeaptToWallTime` has the case.
