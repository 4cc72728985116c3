# 1628. Short Opus frames were dropped in silence

**Found by** a model that tested recordings.

**Showed as** about 60% of the sound lost, from ffmpeg with `-frame_duration 5`. Nothing said why.

**Cause.** An audio track may use 150 sequence numbers a second, and such frames need 200. A dropped packet's number counts too, since it takes an index of every listener's, so more than the excess is lost.

**Change.** The encoder's `lantern.problem` now names the cause, and the table of its settings has the limit. The sound is still lost.
We kept the limit, which the protocol has always stated. To carry frames of 2.5 ms would nearly triple what one talker can cost a room.

**Tried.** We charged a standard client's packet nine tenths of the time that it plays. The forwarder's tests then carried frames of 5 and 2.5 ms, and still limited them at twice their speed.
That came too late to be tried with ffmpeg or the recorder, so it was left out, and the bug is open. Frames of 2.5 ms would also use up a listener's block of indexes in 10 s of a store outage.

**Tests.** `TestOpusFramesThatAreTooShortForTheLimitAreReported`. `TestAnEncodersShortOpusFramesAreHeard` is expected to fail.
