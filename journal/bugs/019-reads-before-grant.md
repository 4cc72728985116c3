# 19. Somebody who had left could read what was sent before her grant

**Found by** a model that tested the Go client, and by one that tested the room's rules.

**Showed as** messages from her time without the right to read, on a resume after she had left or been removed.

**Cause.** A leaver's feed had its own code, which knew only her last grants.

**Fix.** [Leavers go by the same rule as members,](../readers.md) and the entry that ends a stay has what that needs.

**Test.** `TestAFeedGoesByTheGrantsThatWereHeldAtEachEvent` gives and takes the right twice, and then ends the stay in each of four ways. It fails without the fix. The probes `client/backread` and `api/old-messages` were wrong and are right.

**Cost.** About 55 bytes in each `left` entry.
