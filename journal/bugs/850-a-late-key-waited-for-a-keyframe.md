# A picture came up to 8 s after its key

**Seen.** We timed how long a viewer with a wrong key waits for a picture once she is given the right one. In six changes it was 3.2 s once and 6.2 to 6.4 s five times, and Firefox was the same as Chromium.

**Cause.** A browser whose page drops every frame keeps sending PLIs. The worker takes that for a bad link, and doubles the distance between the requests that it follows, up to 8 s.
The one request that would have helped then had to wait its turn.

**Fix.** After frames have failed to decrypt, the SDK asks by signalling, and such a request waits for 0.5 s at most. The picture now comes after 64 to 114 ms.
Clearing the slot and subscribing again would also have worked, but takes two writes to the store for each tile, and fails in an outage.

**Test.** `TestASignalledKeyframeRequestDoesNotWaitForEarlierPLIs`, which fails without the worker's part of the fix.
