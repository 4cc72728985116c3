# 4723. A second crash went back to an SSRC that the first had left

**Found by** seeds 361 and 801 of `TestRandomSchedulesWithStandbys`, among 1,000, once rooms had two standbys. It was never released.

**Showed as** a break of P5. A room was taken over twice within half a second, and the second successor sent video on SSRCs that the first had just left. She dropped that until her resume.

**Cause.** A successor that has lately been without the store gives video new SSRCs, and logs them within a second. The next one knows nothing of that, if only the first was cut off, or if the outage is by then 10 s old.
With one standby it had no path to her in that second, and so always waited for her resume.

**Fix.** A successor whose predecessor ran for under a second after its own takeover waits for her resume, as one does after an outage.

| Option | Why not |
| --- | --- |
| Log a new SSRC before using it | She would have left the old one all the same, and a cut-off owner can log nothing |
| Have the first successor log that it changed none | It would spare the wait, for one more entry in every room of every takeover |

**Test.** `seeded.TestASecondCrashSendsNothingOnAnSSRCThatTheFirstSuccessorHadLeft` failed without the fix, with a room's usual blocks.
Since [bug 4842](4842-a-jammed-worker-changed-ssrcs-unlogged.md), a successor gives new SSRCs only to people who do not resume. So the test now cuts their signalling, and leaves 640 to 860 ms between the crashes. No successor changes an SSRC unasked in its first 500 ms any more, so the old gaps would test nothing. It still fails without the fix.

**Cost.** After two crashes within a second, media waits for a round trip through a gateway, or for half a second without one.
