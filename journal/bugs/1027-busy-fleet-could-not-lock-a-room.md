# 1027. A busy fleet could not lock a saved room

**Found by** a model that tested the doors of rooms.

**Showed as.** Above a load of 0.7, locking, changing or deleting an idle saved room got 503.

**Cause.** Such a call needs a log, and the placer admitted every log as if it were a meeting.

**Fix.** `Placer.CreateIdle` places a log that nobody has asked a meeting of on the best worker in service, whatever the load. Its owner still refuses to start a meeting in a full fleet.

**Test.** `TestAFullFleetStillLocksASavedRoom`.

**Cost.** A full fleet holds such a log for 30 s, or 10 minutes after a call with a key.
