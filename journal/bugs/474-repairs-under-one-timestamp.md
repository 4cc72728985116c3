# 474. Repaired frames all had one timestamp

**Found by** a model that checked a record of clients against the promises. 024a566 has it too.

**Showed as** 11 frames with rising picture ids under one timestamp, after a publisher's queue of 400 ms was flushed and the worker had fetched what it held.

**Cause.** The first frame after the hole is early, so the slot steps back to 1 ms after the last one sent. Every late frame was then stamped one tick below that.

**Fix.** A capped segment remembers how many ticks below its ceiling are unused, and spreads late frames over them, a tick for each 11 ms. What was sent keeps its timestamp.

**Rejected.** Leaving the hole its own time would put the slot ahead of where a crash's successor starts.

**Test.** `TestFramesThatAreRepairedAfterAQueueWasFlushedKeepTimestampsOfTheirOwn` saw the 11 repeats without it.

**Cost.** A byte in each segment, and a field in a drain's handoff, which an older worker ignores.

**Open.** Late frames still share a timestamp if they are under 11 ms apart, if they are over a second older than the frame that ended the hole, or if the slot was already at its horizon and stepped by one tick.
`TestOverASecondOfRepairedFramesKeepTimestampsOfTheirOwn` is expected to fail.
