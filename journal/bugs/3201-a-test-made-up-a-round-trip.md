# 3201. A test of the Go client made up a slow round trip

**Found by** repeating the package: `TestAWorkerThatWakesSoonGetsASecondReport` failed in 13 of 3,000 runs, with a second report after 301 to 319 ms against 300.

**Cause,** in the test. After 1.6 s it answered the newest check, however long ago that had gone out. A client draws the phase of its routine checks at random, and some phases shift its retries
so that this check was 150 to 160 ms old. The client took that for the round trip and waited twice as long, as it should. A worker that has stood still drops what has queued, and answers the next check at once.

**Fix.** The test's worker does that too. The test now plays 36 fixed phases in place of a random one, with the same limit. It still fails without the fix of [1662](1662-a-drains-relay-returns-late.md).
