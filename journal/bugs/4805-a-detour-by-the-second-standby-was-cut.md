# 4805. Firefox lost half a second when the second standby, which it went by, was stopped

**Found by** a model that tested the fix of [bug 4132](4132-a-standbys-stop-cut-its-detours.md). Firefox reached neither the owner nor the first standby, and had gaps of 320 to 520 ms at the second's SIGTERM.

**Cause.** At any change of the standbys the SDK went back to listing only the first. That restart led nowhere, and the next one, a second later, made Firefox drop the pair that still carried its media.

**Fix.** The SDK goes on listing both, unless the first has been put second, which means that it is about to stop. The finder's case then had gaps of 30 to 57 ms in three stops.

**Test.** "a browser that needs the second standby goes on listing both, unless the first has been put second" in `sdk/js/src/steering.test.ts`.
