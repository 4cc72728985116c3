# 1023. A change to a temporary meeting was saved

**Found by** a model that tested the doors of rooms.

**Showed as.** A second `POST /rooms` in a temporary meeting unlocked the saved room for good.

**Cause.** The meeting's mark was heeded for every call but that one. The mark could also be lost in an upgrade from version 3, which this version no longer runs beside.

**Fix.** `State.target` heeds it for all calls.

**Test.** `TestNothingOfATemporaryMeetingIsSaved`.

**Cost.** An app must end a temporary meeting before it can save settings under that name.
