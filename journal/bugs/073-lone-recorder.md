# 73. A recorder that was alone on a loop had half its tiles paused

**Found by** a model that tested the media path.

**Showed as** 5,696 of 9,600 frames on an idle worker, when another room had filled the meeting's loop.

**Cause.** The cap of 3,000 packets a second for each person counted only the people on that loop.

**Fix.** It counts the room's people. A related lead was true too: a room on two loops counted as two rooms that suffer, which is what it takes to have a worker drained for its link.

**Test.** `TestARecorderThatIsAloneOnALoopIsWithinItsRoomsCap` failed before. `TestARoomOnTwoLoopsIsOneRoomThatSuffers` came with its fix, and was not run without it.

**Cost.** A room on several loops may use its cap on each. A loop that falls behind still sheds its offender first.

## Other leads of the same search

- **Each loop picked its own talkers, and only the first one's were announced.** With four who are equally loud the choices stayed apart. The other loops still decide on each packet, and now give way
  to the first where they have differed from it for half a second. `TestEveryLoopComesToPlayTheTalkersThatAreAnnounced` failed before.
- **A pinned audio slot rolls at about every sixth crash,** for an RTX block that nobody acknowledges. A roll at a takeover is in the new route, and loses nothing. We left it.
- **Subscribing again gets round a viewer's back-off for keyframes.** A layer is still asked at most every 300 ms, whoever wants it. We left that too.
