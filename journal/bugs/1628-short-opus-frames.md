# 1628. Short Opus frames were dropped in silence

**Found by** a model that tested recordings.

**Showed as** about 60% of the sound lost, from ffmpeg with `-frame_duration 5`. Nothing said why.

**Cause.** An audio track may use 150 sequence numbers a second, and such frames need 200. A dropped packet's number counts too, since it takes an index of every listener's, so more than the excess is lost.

**Change.** The encoder's `lantern.problem` now names the cause, and the table of its settings has the limit. The sound is still lost.
We kept the limit, which the protocol has always stated. To carry frames of 2.5 ms would nearly triple what one talker can cost a room.

**Test.** `TestOpusFramesThatAreTooShortForTheLimitAreReported`.
