# 2601: a request that waited for a move was never shed

**Found by** reading. A move waits for the other room, and its asker's later requests wait behind it. All of them were then decided as if the owner had time to spare, and none was charged to her.
So a moderator could get past the owner's shedding by asking for a move first.

**The fix.** A request keeps the verdict that it got on arrival, and its time is charged when it is decided. A move that is shed asks no other room.
One type now holds a move, for admin calls and requests alike. It lists its people once, and again only when none of them is awaited, where it had decided the move afresh at every tick.
Only the gateways of those who will leave are asked to flush.

**Test.** `TestAnOwnerThatCannotKeepUpShedsMovesAndWhatWaitsBehindThem` failed without the fix, and each of its two cases has a mutant.
