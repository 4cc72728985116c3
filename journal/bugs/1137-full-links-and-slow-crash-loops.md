# 1137. Workers with a full link, or in a slow crash loop, got rooms

**Found by** a model that compared the known issues with the brief.

**A slow crash loop.** A worker that crashed every few minutes outlived its back-off each time. After two deaths in a row within half an hour, the next process is now avoided for twice as long as the last one ran.
`TestAWorkerThatCrashesEveryFewMinutesGetsNoRoomsAfterItsSecondCrash` shows it. A mended worker can therefore stay underused for up to an hour, unless it is restarted cleanly.
The record is the leader's alone, so a new leader may feed the loop again.

**A full link is still open.** Without `--bandwidth`, a worker learns of its link's size only by filling it, and its viewers' estimates collapse first.
[Bug 632](632-stolen-time-and-full-links.md#a-full-link) has what was tried. Nothing more has been, and it has no marked test, since it needs a real queue that many viewers share.
