# 614. A locked room opened after 30 s empty

**Found by** a model that built an app on lantern.

**Showed as** a stranger walking into a room that had been made with a lock, 35 s later. The same happened to a main room during a breakout.

**Cause.** The policy was a part of the meeting, a meeting ended after 30 s empty, and nothing else of a room was kept.

**Fix.** What the admin API sets ahead of time is saved in the store, and a policy can say how long its meeting may stand empty. [saved-rooms.md](../saved-rooms.md) has the design.

**Tests.** `TestARoomThatWasMadeAheadOfTimeKeepsItsSettings` failed before, on real processes. `TestAMeetingWaitsOutABreakout` has the second symptom, and uses a field that the old code lacks.
`TestSavedSettingsOutlastEveryFault` and `TestASavedRoomGoesOnceItHasBeenUnusedForNinetyDays` have the rest. The finder's script now prints "the room is locked" both times.

**What is left.** A lock that is set during a meeting still ends with that meeting. For a breakout of over 30 s, the app must set `empty_timeout`.
