# 4346. A meeting's recordings were handed out four a second

**Found by** a model that started a recording for each of a meeting's tracks.

**Showed as** a start 3.5 s after its call for the last of 30, and holes of up to 8.5 s after a recorder's kill.

**Cause.** An owner mentions its room once in 250 ms, and each mention had one recorder take one recording.

**Fix.** A recorder that has got a recording asks the same room again at once, while it has the capacity. The last of 30 now begins after 0.4 s, and goes on 3.7 s after a kill.

**Test.** `recorder.TestOneMentionOfARoomHasAllOfItsRecordingsTaken` left 19 of 20 before.

**Cost.** One more report for each recording that is taken. A meeting's recordings now tend to fill one recorder before they go to the next.
