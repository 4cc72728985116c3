# 95 and 112. The Go client kept stale lists, called back after its end, and lost a track's first samples

**Found by** models that tested the Go client. Of 112 only the name "stale talkers" was kept, and the test here reproduces it.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| Guests, qualities and talkers of the last stay, after a rejoin | What the application had been told was kept in the session, which a rejoin replaces. A joiner is not told that nobody talks | The client keeps it, and empties the lists before `OnJoined` | `TestARejoinEmptiesTheListsOfTheLastSession` |
| `OnKeyframeRequest` after `OnClose` | Nothing closed the queue of callbacks | Every callback goes through `queue`, which takes none after it | `TestNoCallbackFollowsOnClose` |
| A bot that wrote once its publish was acknowledged lost 6 frames | The acknowledgement can come before the handshake ends | The last second's samples are held until then. A mute drops them | `TestWhatIsWrittenOnceAcknowledgedWaitsForTheHandshake` |
| `Captured` 13 hours off after a suspend of 7, until a sender report (a lead) | The rollover was guessed from a clock that stands still | From the time of day | `TestCaptureTimesAreRightAfterTheSystemWasSuspended` |

Each test fails without its fix, and the first also if only the talkers are kept, which is 112. The probes `client/stale-lists` and `client/after-close` are right.

An error from `Write` would have ended programs that treat it as fatal, and an acknowledgement that waited for media would never come with UDP blocked.

**Cost.** Up to a second of a new track's samples is copied, and leaves in one burst.

**A lead that cannot happen,** by reading: a `reconnect` that is left over from a `REJOIN` before the first `Attached`. Only a route prompts one, the first route comes in that `Attached`, and the gate holds an `Attached` only while media flows.

**The SDK** kept its talkers across a rejoin too, and now reports none until the room names some. `level` and `quality` took an old `Participant` for whoever had its id now, and `setAudioOutput` threw a raw error.
"a rejoin outlasts a failed token request, and leaves nothing of the old ids" holds all three, though without the fixes it fails earlier, at bug 63.
