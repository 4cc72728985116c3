# 1901: shards whose clocks are under a second apart misorder an end and a move

**Found by** a model that tested the core with wrong clocks.

**How it showed.** One shard was founded 0.5 s fast. The app ended a breakout there, made it again, and moved somebody in from the other shard 0.1 s later.
The move was answered with 200, and she was told that the meeting had ended. That happened in 5 of 6 such moves, and in none of 32 with right clocks.

**The cause,** from reading. `checkArrival` compares one shard's date of the end with the other's date of the move, and `AgreedSkew` takes an error of up to a second for none.

**Fix.** [Invitations](../invitations.md) put the move and the end in one log. `TestTheFirstRoomsClockDecidesNoArrival` shifts a pass's date by a minute each way.
