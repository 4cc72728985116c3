# 77. Timestamps, transport-wide numbers and picture ids went back across a crash

**Found by** a model that tested the media path, and one that read this journal.

| Showed as | Cause | Fix |
| --- | --- | --- |
| A timestamp went back by 1.4 s, after a tile had moved to a still screen | Its old frames were stamped 1/32 of their age ahead of the clock, and the check against the horizon left that out | The check takes the stamp that is sent. Beyond the horizon each frame adds one tick |
| A recorder's transport-wide number went back in 10 of 60 takeovers | It was logged every 500 ms, once it had moved by 4,096, and a successor skips 6,144 | One that is 4,608 ahead is logged and announced at once, in a checkpoint that holds nothing else |
| Picture ids went back above 120 frames a second | A successor skips by the time since they were logged | A slot that outruns that is logged |
| H.264 whose parameter sets came once had no picture | They died with the owner | The log has them, up to 128 bytes |
| A receiver that sends no reports stayed broken | It is presumed to have what it lost | None: see [343](343-new-ssrc-without-reports.md) |

Each of those old frames needs a segment, and a slot kept 24, so the first fix alone would have left a lost packet of the keyframe beyond repair. A screen's slot keeps them while their packets are cached.
We did not hurry whole checkpoints: a large room would have made 30 a second, each with too short a sample of its publishers' delays. A regular checkpoint that finds another in flight now waits for it, and is not skipped.

**Test.** `TestAScreensOldFramesDoNotRunAheadOfTheClock`, `TestTheTransportSequenceNeverOutrunsWhatASuccessorWouldSkip`, `TestPictureIDsOfAFastSourceMoveForwardAcrossACrash` and
`TestParameterSetsThatCameOnceOutlastCrashes` failed before.

Our first version took a successor's own skip for a fast source, and logged every video slot right after a crash. A mutant that survived showed it, and `TestTheSkipAtACrashIsNoNewsForTheLog` holds it.

A model that tested the fix took picture ids back by flipping a tile between two still screens of 900 pictures. A start that the skip would not cover now waits for the next checkpoint
(`TestFlippingBetweenStillScreensDoesNotOutrunTheSkipOfPictureIDs`, which failed before). At first it went on when that was proposed. It now waits for the commit, which the test's third case shows.

While the store is down nothing can be logged, so a source of over 120 frames a second outran the skip. A slot that stays too far ahead for a second now rolls, as if it had run out of indexes,
and no successor goes on with an SSRC that the log lacks. `TestPictureIDsOfAFastSourceMoveForwardAcrossACrashInAnOutage` failed before. It costs such a slot one roll in an outage.

**What is left.** A client that has no gateway in that outage cannot confirm the roll. An IDR picture that is a successor's very first packet is not a start,
since its own parameter sets may have been lost. Starting on the logged ones could decode garbage, so the publisher is asked for another.

**Cost.** A comparison for each packet sent. A field in the log, which older builds carry and ignore, and an entry whenever a stream's parameter sets change.
