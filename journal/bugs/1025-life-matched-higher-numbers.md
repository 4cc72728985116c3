# 1025. `?life=` matched any higher number

**Found by** a model that tested an app's use of the admin API.

**Showed as.** A call with another room's `life` ended this room's meeting.

**Cause.** The comparison was made for the epoch at which a gateway finds a room, which may be any of its meeting's.

**Fix.** A `life` that the caller names must equal the meeting's.

**Test.** `TestACallThatNamesAMeetingIsForThatAlone`.

**Cost.** An app that rounded `life` up, by reading it as a JavaScript number, now gets 404.
