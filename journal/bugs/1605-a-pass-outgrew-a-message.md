# 1605. A pass outgrew a client's message

**Found by** a model that tested moves between rooms.

**Showed as** a call that a move ended with `a message may be 65536 bytes at most`. The app had deleted 64 of her attributes, with keys of 1,100 bytes.

**Cause.** A pass had every deletion that the room remembered, and those are bounded only by their number.

**Fix.** It has the newest 8 KiB of them, besides those of her token's keys.

**Test.** `TestATransferTokenStaysSmallAfterManyLongKeysWereDeleted` fails without it.

**Cost.** An older deletion does not reach a room that has its own value for that key, as was already so beyond 64.
