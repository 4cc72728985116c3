# 660. What real WHIP and WHEP clients did that ours never do

Each of these passed the forwarder's own tests, and showed only with the real client. All have one cause: a rule that was right for a browser was taken to be right for anybody.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| MediaMTX lost its stream at a relay's upgrade, in one run of three | The answer listed UDP and TCP, and pion keeps whichever pair answers first. That was TCP in 22 of 40 sessions on loopback | The answer lists only UDP, unless the URL asks for TCP. A head start for UDP would still have been a race | `TestASessionIsAnOrdinaryParticipantAtAnyGateway` |
| A libdatachannel player was timed out after 30 s, while it played | It sends RTCP only in answer to a datagram that begins with a sender report, and ours began with a receiver report | Each slot's report goes alone, under the slot's SSRC and an index of the control stream | `TestAPlayersSenderReportsComeAloneAndNeverShareAnIndex` |
| Its reports would then have ended its stream after 32,768 packets | It swaps the halves of the highest sequence number | A player counts as one that reports only once its numbers move as a stream's do | `TestAPlayerWhoseReportsHaveTheirHalvesSwappedKeepsItsStream` |
| Under 5% loss, MediaMTX passed on 1,350 audio frames in place of 750 | A listener without RED was sent each frame twice, for its jitter buffer to sort out. MediaMTX has none | No repeats to unsignalled clients. RED is accepted where a player offers it | `TestALossyStandardPlayerGetsNoFrameTwice` |
| The benchmark of drains counted a *negative* loss: two frames too many, every 2 s | A keyframe request within 50 ms after one of the stream's own keyframes restarted the slot there. MediaMTX asks every 2 s from its first keyframe, so it kept step with ffmpeg's | Such a request has crossed that keyframe, and is ignored. This held for our own clients too | `TestAKeyframeRequestThatCrossesAKeyframeRepeatsNoFrame` |
| After the store had restarted, an encoder's stay ended at the next crash | Its talker slots, on which nothing is ever sent, moved to new SSRCs | A disabled slot never rotates | `TestANewLineageOfTheStoreChangesAPlayersSSRCButNotAnEncoders` |

**A wrong guess.** GStreamer's picture did not arrive, and we blamed its VP8, which has no picture ids. The Go client did need those, and no longer does
(`TestVP8WithoutPictureIDsIsOrderedBySequenceNumbers`). But the picture was missing because libnice never uses loopback unless it is told to, so nothing at all had arrived.
