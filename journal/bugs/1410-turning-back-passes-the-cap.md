# 1410. Turning back from a move takes a room past its cap (open)

**Found by** a model that tested moves between rooms.

**Showed as** three people in a room for two. One had been moved to a full room, a newcomer had taken her seat, and she then turned back.

**Cause.** A move is decided in one log, which never hears whether she has arrived.

**Fix.** None was built. Holding her seat for as long as she may return would keep it empty for 5 minutes after every move, and two full rooms could not swap people. Refusing her would end her call. A real fix needs word from one room to the other.

**Test.** `TestTurningBackTakesNoRoomPastItsCap`, which is marked as expected to fail.
