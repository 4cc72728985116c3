# 4541. A stream that went out in a store outage listed little of that

**Found by** a model that tested the fix of [bug 4080](4080-recordings-that-seemed-complete.md).

**Showed as** a hole of 2 s where the RTMP server had got nothing for 22 s. A stream that was stopped just after its recorder's death listed none.

**Cause.** The owner dated a hole by when it took the report, and it takes none in an outage. It dated a recorder's silence by a clock that stands still then. And it listed nothing once the stream was `finishing`.

**Fix.** A report says when its recorder stopped capturing. A silence is dated on the room's clock. Either opens a hole if it began before the stop.
If the worker was lost with the recorder, the hole begins where the claim says that the worker was last heard, or the outage began. It may then be listed as longer than it was.

**Tests.** `recording.TestAStreamListsEachTimeThatItWasOut` now has a late report, and `TestAStreamThatIsStoppedBeforeItsRecorderIsMissedHasAHole` the stop.

## A stream that its server dropped stayed out until the outage was over

**Cause.** Each try was a new part, which the log must grant.

**Fix.** If the room's owner does not answer within 3 s of the failure, the recorder starts another encoder on the running capture, at the present. It keeps the capture and the layout, since no subscription can be made in an outage.
The owner may never see such a stream as `interrupted`, so reports now list the lapses that have ended, and the owner merges them into the holes. That waits for cluster version 7, since an older owner would list none.
If the owner answers, the recorder gives the stream up as before, so that a recorder with a better network can try.

**Tests.** `TestAStreamThatItsServerDropsIsTriedAgainInAStoreOutage` was marked, and now also checks the second connection's sound and the hole. `recording.TestAStreamThatCameBackInAnOutageListsEachLapseOnce` has the merging.

**Cost.** One more report before a failed stream is given up.

**Left.** A stream that is between two parts when the outage begins has no recorder, and waits for the store. If a recorder dies before the outage ends, the lapses that only it knew of are not listed.
