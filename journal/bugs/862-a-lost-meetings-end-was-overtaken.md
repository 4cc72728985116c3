# 862. The end of a meeting that the store had lost was overtaken

**Showed as.** `TestTheAppHearsOfRoomsThatANewEraEnded` failed once by itself, and 7 times in 219 runs when 16 ran at once on three cores. Each of those 7 times the app got `room.started` 2 to 14 ms before `room.ended`, and skipped the lower id as the manual says.

**Cause.** Usually the log orders one meeting's webhooks before the next one's. After all disks are lost there is no log, so the old owner announces the end while the new owner announces the start.

**Fix.** A worker holds a room's later events back, from the new claim's arrival until the app has taken that end.

**What is left.** Nothing orders the two if the next meeting is on another worker, since the store has forgotten the old one. The manual says so. The app still gets `events.lost`, and `room.started` means that any earlier meeting is over.

**Test.** That one, unchanged, and `TestTheNextMeetingWaitsForTheEndOfOneThatTheStoreLost`.
