# 4541. A stream that went out in a store outage listed little of that

**Found by** a model that tested the fix of [bug 4080](4080-recordings-that-seemed-complete.md).

**Showed as** a hole of 2 s where the RTMP server had got nothing for 22 s. A stream that was stopped just after its recorder's death listed none.

**Cause.** The owner dated a hole by when it took the report, and it takes none in an outage. It dated a recorder's silence by a clock that stands still then. And it listed nothing once the stream was `finishing`.

**Fix.** A report says when its recorder stopped capturing. A silence is dated on the room's clock. Either opens a hole if it began before the stop.
If the worker was lost with the recorder, the hole begins where the claim says that the worker was last heard, or the outage began. It may then be listed as longer than it was.

**Tests.** `recording.TestAStreamListsEachTimeThatItWasOut` now has a late report, and `TestAStreamThatIsStoppedBeforeItsRecorderIsMissedHasAHole` the stop.

**Left.** A stream that its server drops is not tried again until the outage is over, since each try is a new part, which the log must grant. A fix would start a new encoder on the running capture, and report that hole later. We have not built it, and `TestAStreamThatItsServerDropsIsTriedAgainInAStoreOutage` is marked.
