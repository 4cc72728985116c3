# 1022. A change with `?life=` was saved

**Found by** a model that tested the core from end to end.

**Showed as.** An unlock that named its meeting also unlocked every later one, if nobody had come yet.

**Cause.** Two functions decided whether a call was for the saved room, and only one of them looked at `life`.

**Fix.** `State.target` alone decides that, and a call that names a meeting saves nothing. LiveKit's `UpdateRoomMetadata` had the same flaw, since it makes such a call.

**Test.** `TestACallThatNamesAMeetingIsForThatAlone`.

**Cost.** None.
