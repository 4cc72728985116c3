# 1628. Short Opus frames were dropped in silence

**Found by** a model that tested recordings.

**Showed as** about 60% of the sound lost, from ffmpeg with `-frame_duration 5`. Nothing said why.

**Cause.** An audio track may use 150 sequence numbers a second, and such frames need 200. A dropped packet's number counts too, since it takes an index of every listener's, so more than the excess is lost.

**First answer.** We kept the limit, and had `lantern.problem` name the cause, since frames of 2.5 ms nearly triple what one talker can cost a room. A warning is no fix: the sound was still lost, and no recording said so.

**Fix.** A standard client's audio packet is charged nine tenths of the time that it plays, if that is less than the usual charge. So any frame that Opus has passes at its own pace, and is limited at twice that. The warning is gone.
Our own clients keep the protocol's limit of 150 packets a second. Frames of 2.5 ms use a listener's block of indexes in 10 s, so in a store outage her slot takes a spare SSRC sooner.

**Tests.** `TestAnEncodersShortOpusFramesAreHeard` heard 1,223 of 2,000 frames before. `TestAnEncodersOpusFramesPassAtTheirOwnPaceAndNoFaster` holds the limit.
