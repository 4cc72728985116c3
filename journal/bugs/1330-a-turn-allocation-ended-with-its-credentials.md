# 1330. A TURN allocation ended with its credentials

**Found by** the model that fixed [1084](1084-a-turn-allocation-took-a-relays-memory.md), from a lead of the one that tested relays.

**Showed as** a 401 for a permission's renewal, in a test whose credentials last for seconds. Real ones last for 24 hours, after which a stream over TURN would have stopped.

**Cause.** pion checks the expiry at every request, and an allocation cannot change its user name.

**Fix.** A connection remembers the credentials with which it last renewed anything, and those stay good on it. They make no new allocation. An allocation needs an announced flow, so this prolongs no removed person's.

**Cost.** None.

**Test.** `TestAnAllocationOutlastsItsCredentials`.
