# 2100: a viewer had sound and no picture after a standby's takeover

**Found by** the full test run, once, on a machine that other tests kept about 90% busy.

**Showed as** 570 packets of sound and no frame of video in the 15 s after `TestLostNominationsAreRepeated` had killed a worker. Both clients were cut off from signalling. With the store's founding delayed by 2.5 s, a model that traced it saw 4 of 4 runs fail.

**Wrong guesses.** We first blamed shedding, and a keyframe that nobody had asked for.

**Two causes.**

- After a crash within 10 s of a store outage, [VP8 tiles move to new SSRCs](1092-pictures-that-went-back.md), and sent nothing until the client had confirmed those. A client with no gateway never does.
- A worker counted its wait for a store that had yet to be founded as such an outage, though no meeting was running then.

**Fix.** A tile waits 600 ms for the confirmation, and then goes on under its old SSRC until that comes. An outage casts doubt only on meetings that began before it ended.

| Other options | Why not |
| --- | --- |
| Never wait | Every viewer would risk a smeared picture for a round trip, where now only those without signalling do |
| No new SSRC, and a second keyframe that skips 127 | It would serve players too, but exposes everybody until that keyframe |

**Cost.** A viewer who has no gateway can see a smeared picture, if the frame rate changed in the outage and she then loses a base-layer frame. Players already could.

**Tests.** `TestAViewerWithNoGatewayGetsVideoAfterACrashInAnOutage` got no frame before. `TestAnOutageCastsDoubtOnlyOnMeetingsThatItMet` was written with its fix.

The wait and the first test went with the change of SSRC, in [bug 4842](4842-a-jammed-worker-changed-ssrcs-unlogged.md).
