# 205. A removal compared tokens with the shard's clock

**Found by** a model that read how the store's clock takes a step.

**Showed as** this, in the simulation. With the shard's clock an hour ahead, fresh tokens were barred for an hour, and a token with no `iat` got into the next meeting. With it behind, a second token got in.

**Cause.** A shard's clock takes wall time once and never steps, so it keeps any error that it began with. Tokens are dated by wall time.

**Fix.** From room version 3, each join's entry says how far wall time is from the room's clock, if its gateway and its owner both find that over a second. Cutoffs and expiries allow for it.
The first design took the owner's word alone. A model that reviewed it saw that one slow worker would then let second tokens in.

**Test.** `TestARemovalGoesByWallTimeWhateverTheShardsClockSays` fails without it.

**Cost.** None.
