# 1303. A relay's crash cost a viewer a handshake

**Found by** one full test run, in `TestClientsThatSendNoChecksFollowARelayThroughEveryCrash`. The test then passed 24 runs of 24, and is unchanged.

**Showed as** a viewer who missed 40 frames after a relay was killed, and then asked for a new transport.

**Cause.** It is [bug 1138](1138-a-player-went-dark-with-its-relay.md): the worker left a dead relay only when the client's next packet came through another.
The test drops the viewer's checks, and all else that a Go viewer sends answers media. If its feedback and its report have both just gone when the relay dies, it has nothing more to send.
The logs of that run cannot prove this. We silenced the viewer on purpose, and got the same picture: 37 frames missed, and then a new transport.

**Wrong guesses.** We had read the worker's line "media path" as the moment at which it found both clients again, 650 ms after the new relay began. That pointed at the relay's 625 ms of listening after a stall.
The line belongs to an owner's first statistics, though, and came 2 s after the takeover, as it always does.

**Fix, cost and test** are those of bug 1138.
