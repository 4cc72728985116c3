# 1020. The repeat of a lock got a false 404

**Found by** a model that tested an app's use of the admin API.

**Showed as.** A lock for an idle saved room got 504 in a short outage. Its repeat, 40 s later, got a final 404, and the room stayed open. A repeated deletion was told the same of a room that was still saved.

**Cause.** A room knew one moment, its last start or end, and a new log took the deletion of the last log for that. So two timers could each make a repeat look as if it came from an earlier meeting.

**Fix.** A room has a timeline, which the store keeps with its saved settings, and one function reads it: see [what a call is for](../what-a-call-is-for.md).
A lock that was first tried before anybody had come is now also saved when somebody comes before its repeat.

**Test.** `TestTheRepeatOfAChangeToASavedRoomTakesEffect`. `TestRandomSchedulesOfSavedRooms` finds it too, as its mutant shows.

**Cost.** About 55 bytes for each saved room. A log that ended before the upgrade was finished leaves no timeline, so such a repeat is still refused, but with a 409 that says to make the call again.
