# 1410. Turning back from a move took a room past its cap

**Found by** a model that tested moves between rooms.

**Showed as** three people in a room for two. One had been moved to a full room, a newcomer had taken her seat, and she then turned back.

**Cause.** A move is decided in one log, which never heard whether she had arrived. It gave her seat away, and let her back all the same.

**Fix.** Her pass holds her seat, and the room asks the other one after her until she has arrived. Any gateway carries the question and the answer, as two commands.
The questions follow from the state, so a successor goes on with them. They begin every 100 ms in a room with a cap, and slow down to one in 5 s.
A join that finds the room full within 3 s of a move waits for that answer, so an app can still move one person out and the next one in.

**Tests.** `TestTurningBackTakesNoRoomPastItsCap` fails without it. `movers_test.go` in `seeded` also has a crash, a late answer and a mover who never comes. `TestAMoversSeatIsFreedOnceSheHasArrived` uses real servers.

**A mistake.** Our first version held the seat against everybody. A second model's review showed that full rooms which rotate their people then all wait for each other, and everybody turns back.
So somebody who is moved in takes a held seat, after a second. The review also found that a meeting forgot at its end who had come.

**Cost.** An exchange between full rooms takes up to a second longer. Somebody who closes her page on the way keeps newcomers from her seat for 5 minutes.

**What that missed.** If a mover had taken her seat, or [an admission had](1680-a-held-seat-refused-an-admission.md), and she then turned back, the cap was still passed.
[Invitations](../invitations.md) replaced all of the above. A full room now refuses her before she leaves, and turning back obeys the cap. The tests are in `invitations_test.go`.

**What else was considered.** Holding every seat for 5 minutes would keep it empty after every move. Refusing her would end her call.
The gateway that lets her in could report that unasked, but nothing would repeat the report after its crash, and it would not mend [bug 1403](1403-a-late-pass-restarted-a-breakout.md).
