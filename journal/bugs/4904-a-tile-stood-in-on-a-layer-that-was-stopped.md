# 4904. A tile stood in on a layer that was then stopped (open)

**Found by** the audit with seed 3423056270, on four cores of its own. It was that run's only broken check: three viewers of two cameras had gaps of 448 and 503 ms with no fault on their workers.

**Showed as** the same steps both times, by the record. All four people whose packets we read had 2% of them held up.

1. The viewer had asked for the lowest layer. The next one was unwatched, and in the last second of its 5 s of linger.
2. The worker asked the publisher for a keyframe five or six times, 50 ms apart, and the slot took one of the higher layer meanwhile.
3. It took none of the lowest layer's that followed.
4. The owner told the publisher to stop the higher layer, since it goes by subscriptions and not by what slots show. The slot asked again 420 ms later.

**Not traced:** why the slot needed a keyframe, and why it took none in step 3. [Bug 4840](4840-a-tile-played-frames-twice.md) made a slot refuse a keyframe whose first packet comes late, so it may have made this more frequent. Three runs before that fix had one such gap each, but their cores were overloaded.

**No fix was tried, and it has no marked test.** Either a slot should not stand in on a layer that nobody has asked for, as it already does not just after a crash, or the owner should keep a layer for as long as a slot shows it.
