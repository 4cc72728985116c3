# 103. The browsers' crash tests could hardly fail

**Found by** a model that read the tests.

They allowed 20 s for media to return, and none had a muted person or a room that came back to its address. `handoff.test.ts` now fails if a browser waits 2 s for any picture or for sound after a kill or a pause,
and has both cases. A third, with tiles out of sight, showed [bug 108](108-idle-tile-in-firefox.md).

**Cost.** About 35 s in that file.
