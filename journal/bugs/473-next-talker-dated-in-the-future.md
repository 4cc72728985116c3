# 473. The talker after one with a fast clock was dated seconds in the future

**Found by** a model that tested the recorder. 024a566 has it too.

**Showed as** `Frame.Captured` 5.2 s ahead for a talker's first frames, after a bot whose audio ran 8.8% fast had used the slot for a minute. The recorder held her later frames above that, so 273 of 500 were 1 ms apart.

**Cause.** An audio slot [keeps a long lead](../timestamps.md#a-fast-clock) for its next track. The Go client took the skew to be 0 from a change of track until the next sender report.

**Fix.** It keeps as much of the last skew as would put the frame in the future, going by the last report and the time since.

**Rejected.** A prompt report from the worker still comes after the first frame. Holding every frame to the estimated present would misdate honest talkers after one delayed report.

**What failed.** The clock belonged to an SSRC, and the lead belongs to the slot. The same model showed the bug again at a roll, where seven crashes alone had built a lead of 250 ms. The clock is now the slot's.

**Test.** `TestTheNextTalkerIsNotDatedByTheLeadThatASlotHasKept` fails if the skew is dropped, and `TestASlotsLeadIsKnownAcrossAnSSRCChange` failed with a clock for each SSRC.

**Cost.** Until the next report such a talker is dated late by her uplink's delay.

The finder's script for the roll still says WRONG: no frame is 200 ms ahead, but ten crashes leave 19 to 23 of 2,498 recorded frames 1 ms apart, where there were 30 to 214. That rest is [a lead](../leads/media-and-clients.md).

## Speech after a pause is dated early. Open

**Found by** a model that tested that fix, in the recorder's files. It is older than the fix.

**Showed as** frames dated 70 ms early after two crashes and 208 ms after ten, for up to a second after each pause. With no fault the error was under 7 ms. No frame was lost or doubled.

**Cause,** by reading. A crash gives an audio slot a lead, and a pause drops it. The client goes by the old lead until the next sender report.

**No fix was tried.** The client cannot tell such a frame from one that the network has held up, so the worker would have to send a report ahead of it.

**Test.** `TestSpeechAfterAPauseIsNotDatedByTheLeadThatASlotHasDropped` is expected to fail.
