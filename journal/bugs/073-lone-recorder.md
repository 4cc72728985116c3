# 73. A recorder that was alone on a loop had half its tiles paused

**Found by** a model that tested the media path.

**Showed as** 5,696 of 9,600 frames on an idle worker, when another room had filled the meeting's loop.

**Cause.** The cap of 3,000 packets a second for each person counted only the people on that loop.

**Fix.** It counts the room's people. A related lead was true too: a room on two loops counted as two rooms that suffer, which is what it takes to have a worker drained for its link.

**Test.** `TestARecorderThatIsAloneOnALoopIsWithinItsRoomsCap` failed before. `TestARoomOnTwoLoopsIsOneRoomThatSuffers` came with its fix, and was not run without it.

**Cost.** A room on several loops may use its cap on each. A loop that falls behind still sheds its offender first.
