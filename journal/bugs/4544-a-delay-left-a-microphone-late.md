# 4544. One spell of delay left a microphone late for the rest of a recording

**Found by** a model that tested the fix of [bug 4081](4081-a-bots-sentences-were-cut.md), which had caused it. It was never released.

**Showed as** sound that was still 790 ms late 22 s after a delay of 800 ms had ended. She had no camera, and never paused.

**Cause.** The step in delay was taken for a pause, and only a leap in her times could take that back.

**Fix.** Frames that come sooner than they did before the supposed pause take it back, by a tenth of their length each. Taking it back at once would have dropped 800 ms of speech in one piece.

**Test.** `capture.TestSoundGoesBackToItsOwnTimesOnceASlowLinkHasHealed` failed before.

**Left.** The false silence stays. A track's file keeps every frame, and a programme leaves out one in ten until she has caught up.
Until her next sender report, a lasting delay and a pause with a stopped clock give the very same packets at the same times, and a live programme cannot wait for that. `TestALastingRiseInDelayIsNoPause` is marked.

We looked once more for anything that tells the two apart in time, and found nothing. Sequence numbers and timestamps run on in both, and senders need not mark a pause or date their packets.
A report comes every few seconds, and a programme is mixed after one. A track's file could wait for it, but only by holding back sound that a recorder's crash would then lose. The silence is also what the meeting's people heard.
