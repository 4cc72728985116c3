# 4804. An ICE restart passed for a sign of the worker

**Found by** "firefox needs no gateway to find a standby that it reaches" in `sdk/js/test/detour.test.ts`, in a full run of CI soon after the fix of [bug 4130](4130-a-browser-with-no-gateway-stayed-dark.md). Its second detour took 4,814 ms, against 3,000.

**Cause.** A browser on a detour tries the direct way again after 5 s. On a slow machine that fell into the test's second cut. The restart replaced Firefox's pairs, so its count of bytes fell, and the SDK took any change for traffic.
It then began its wait again, with the 2.4 s of a silent room.

**Fix.** With no gateway, only a rise counts. A silent room now gets 1.5 s, since the worker then sends both a report and a route every second.

| The second cut, in ms after the first detour | 3,600 | 3,900 | 4,200 | 4,500 | 4,800 |
| --- | --- | --- | --- | --- | --- |
| Gap in Firefox's sound before, ms | 4,098 | 3,670 | 3,611 | 3,370 | 1,680 |
| After | 2,020 | 1,723 | 1,760 | 1,710 | 1,669 |

Each cell is one run, and the two builds ran side by side.

**Cost.** A silent browser with no gateway that loses both a report and a route restarts ICE in vain.

**Left.** With a gateway a fall still renews the wait, for up to 1.5 s. Firefox counts nothing on its old pair during a restart, so it could otherwise miss a probe and turn to a relay for no reason.

**Test.** "with no gateway, a silence after frames, in which a restart replaces the pair, is judged by its length" in `sdk/js/src/fallback.test.ts`.
