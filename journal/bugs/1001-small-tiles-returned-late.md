# 1001: Small tiles returned late after shedding

**Found by** CI, where `TestVideoIsBackWithinASecondOfThereBeingRoom` failed once.

This is [bug 820](820-video-came-back-late.md), whose file has the cause, the fix and the test. Its fix was not yet in the release 9f26f971, so it was listed again. The unchanged test passed 40 more runs of 40, with the race detector on busy cores.
