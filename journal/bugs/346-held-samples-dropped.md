# 346. The samples that a Go client had held for its handshake still lost frames

**Found by** a model that tested the fix for [95](095-go-client-leftovers.md).

**Showed as** 9 frames of a first word lost, with 200 ms on the uplink.

**Cause.** They leave in one burst. The worker took the first for live, and dropped those that then ran ahead of the room's clock.

**Fix.** A sender report goes ahead of the burst, and a worker dates a new stream by it. Pacing them would have delayed all the rest of her speech.

**Test.** `TestAReportDatesHeldSamplesBeforeTheyLeave` and `TestAFirstBurstThatAReportDatesIsAllHeard` failed before. The tester's script loses nothing in seven runs.

**Left.** P5's limit on bursts still applies if that report is lost, or if another talker had the slot meanwhile.
