# 1021. A repeated `POST /rooms` unlocked a later meeting

**Found by** a model that tested the doors of rooms.

**Showed as.** A call that opened a meeting got 504. After a locked meeting had taken that one's place, its repeat got 200, and unlocked both the meeting and the saved room.

**Cause.** Gateways dated every call but this one, and rooms let it pass unchecked.

**Fix.** Every call is dated. A creation is for the meeting that ran at its first try, or else for the next, and gets 409 once the room has moved on. No repeat lifts a lock that may be newer than itself.
We first meant to refuse it after any start. But joins that have waited out an outage start the meeting before the app repeats, so that would have refused the very lock that the app wanted.

**Test.** `TestARepeatedCreationOpensNoLaterMeeting`, `TestARepeatLiftsNoLockThatCameAfterIt`, and for the other side `TestARepeatedCreationLocksTheMeetingThatAJoinHasStarted`.

**Cost.** Apps must expect 409 for a repeat.
