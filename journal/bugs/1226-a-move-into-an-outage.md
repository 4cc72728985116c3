# 1226. A move led into an outage

**Found by** a model that tested moves between rooms.

**Showed as** 200 for a move to a room whose shard was down, and people with no media in either room.

**Cause.** Nothing asked whether the other room could be joined.

**Fix.** The owner refuses a move, from the admin API or a moderator, while its worker finds a shard of the other room unavailable.

**Test.** `TestAMoveToARoomWhoseShardIsDownIsRefused` fails without it.

**Cost.** An outage that begins in the moment of the move still leaves its people waiting for it to end, since clients do not turn back for that.
