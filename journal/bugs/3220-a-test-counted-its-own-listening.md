# 3220. A browser test counted its own listening as a gap

**Found by** a model that repeated `sdk/js/test/unsignalled.test.ts`. Beside a compiler, the crash at the end of an outage took 6,192 ms against 5,500.

**Cause.** The test has two courses, and chance picks one. If the store's old leader goes on, the room is taken over 0.6 s after the crash. If another is elected, its guard makes that 3.7 s.
The limit allows for the guard, and then for 2 s. But the clock ran on until each listener had played half a second of each talker, so the second course had little to spare.

| Course, with an outage of 6 s on idle cores | Runs | Takeover | All have listened for 500 ms |
| --- | --- | --- | --- |
| The old leader goes on | 8 | 565 to 657 ms | 2,007 to 2,288 ms, and once 3,387 |
| Another is elected | 1 | 3,744 ms | 5,212 ms |

With the full 80 s and an election, one run on idle cores took 5,538 ms, and so failed as the test was then.

After the takeover, the successor waits 500 ms for a resume, and the browser's ICE restart takes about 300 more. A browser that is short of CPU can take over 900 ms, and then restarts again. That or [bug 3222](3222-a-slow-audio-clock-looks-like-a-replay.md) may be why the first run failed, and it would fail still.

**Fix.** The half second of listening is no longer counted. So the test allows 500 ms more than it did, and holds the return of media to the promised 2 s. The second course has 460 to 790 ms to spare.

The 3,387 ms was a Firefox behind a relay, and probably [bug 3223](3223-an-overtaken-report-kept-firefox-on-its-old-connection.md). In 28 further returns of such a Firefox, with its ICE restarts logged, the longest took 2,164 ms.

**Not done.** A successor that has no link to any gateway need not wait for resumes, which would give people another 500 ms.
