# 1229. A pass under a retired key hid a good token

**Found by** a model that tested moves between rooms.

**Showed as** a client that could not join again after a rotation of keys, because it had once been moved.

**Cause.** It shows its last pass at every join, and a gateway refused one that it could not open.

**Fix.** A join that continues a stay then goes by its token.

**Test.** A line of `TestAnExpiredTransferTokenOnlyContinuesASessionWithItsHoldersToken` fails without it.

**Cost.** If her token names another room than the one that she was in, her call still ends.
