# 4081. A bot's sentences were misplaced and cut in recordings

**Found by** a model that recorded an `rtc-node` bot which writes sound only while it speaks. Its RTP clock then stops in each pause.

**Showed as** seven sentences of 1 s, of which some ran together, some had a gap in the middle, and some lacked their start. Three pauses were listed as holes, though nothing was lost.

A trace of the frames that the recorder got showed three causes.

| Cause | Fix | Test |
| --- | --- | --- |
| After a pause of under 2 s her sound is dated as if there had been none, until her next sender report moves it in mid-sentence | The recorder holds sound for 200 ms when it suddenly comes 150 ms later than before. If it stays that late, it is dated by its arrival, until a report makes up the difference | `capture.TestSoundIsDatedByItsArrivalOnlyAfterAPauseThatItsClockHasLeftOut` |
| At a longer pause the worker's slot makes up its lag. The Go client kept the old lag until the next report, and dated frames up to 1 s in the future. What followed them was dropped | The client gives up a lag that would put a frame in the future, as it did a lead | `client.TestSpeechAfterAPauseIsNotDatedByTheLagThatASlotHasMadeUp` |
| She probes her link with padding when she goes on. That uses indexes, which the recorder took for lost packets at the end of a long silence | The client tells of such packets by `Trace.Padding`, and the recorder counts them | `capture.TestPaddingIsNoLoss` |

With all three, the sentences lie within 60 ms of their times and are whole, and no hole is listed.

**Why not in the worker.** That would help live listeners too. But sound that a link has held up looks the same at its first packet, and the worker cannot wait to see whether a burst follows. A wrong guess there would drop the burst. The recorder runs a second behind, so it can wait.

A link whose delay rises in one step looks like a pause even then. So the recorder moves sound no further than the sender's pictures allow, which such a link delays too.
A browser's stall ([bug 2720](2720-sound-ahead-after-a-stall.md)) has the signs of a pause with timely pictures. The test has that case, and no stalled browser was run.

**Cost.** Such sound reaches the encoder up to 300 ms later, within the second that it waits anyway. A pause of under 150 ms still shows only at the next report.

**A mistake of the fix** (4544). A model that tested it delayed a microphone with no camera by 800 ms for a moment. That was taken for a pause, and she stayed 790 ms late for the rest of the recording.
Frames that come sooner than they did before the supposed pause now take it back, by a tenth of their length each (`TestSoundGoesBackToItsOwnTimesOnceASlowLinkHasHealed`, which failed before).
So such a step in delay still costs a false silence of its length. A track's file then keeps every frame, and a programme leaves out one in ten until she has caught up.

A later run of the bot showed a race: her sender report came during the 200 ms, and made the delays seem unsteady. A leap in the times now ends the trial with what it has so far.
