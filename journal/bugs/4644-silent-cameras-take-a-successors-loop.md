# 4644: cameras that had yet to send took a fifth of a successor's loop

**Found by** a model that profiled the second after a takeover of 1,400 people in small rooms, most of them without media.

**Showed as** 224 ms of two successors' loops in that second, spent going through viewers' slots that had nothing to send.

**Cause.** While a slot waits for a keyframe, every tick goes through all of its track's viewers, so that requests are repeated on time. That slowed down only after a second of silence, and a takeover starts that second for all its tracks at once.

**Fix.** A track from which this owner has had nothing is looked at after a quarter of the time that it has been awaited. Its first packet brings the next look at once, as before.

**Cost.** A request to a publisher who has sent nothing at all is repeated up to a quarter later. It is also repeated with her nomination.

**Test.** `TestSlotsAreSeldomGoneThroughForACameraThatHasYetToSend`: 100 times in a second before, and no more than 20 now.
