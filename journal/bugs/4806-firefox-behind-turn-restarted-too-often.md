# 4806. Firefox behind TURN, with no gateway, restarted ICE too often to follow a successor

**Found by** a model that tested the fix of [bug 4130](4130-a-browser-with-no-gateway-stayed-dark.md). The owner died in a store outage, and Firefox had only TURN and no gateway.

**Cause.** That fix added a restart every 2.2 s to the one that a failed connection makes every 3 s. Each takes new TURN allocations, and after many of those a restart takes Firefox over a second. The restart that confirms the successor's route was then cancelled by the next.

**Fix.** With no gateway only the silence restarts ICE. A Firefox that has TURN allocations waits 2, 4, 8 and then 16 s between detours that lead nowhere. The standbys keep the pairs of the last one, so a successor can still nominate it.

| The owner was dead for | Before bug 4130's fix | With it | Now |
| --- | --- | --- | --- |
| 14 s | 1.0 and 1.8 s | 5.2 to 9.4 s | 1.4 to 1.6 s, in three runs |
| 20 s | Dark | Dark | 1.6 s, in one run |
| 55 s | Dark | Dark | She hears after 1.8 s, and is not heard in the 8 s that one run watched |

Times count from the takeover, and the first two columns are the finder's. Without the waits, one run at 14 s took 1.9 s.

**Cost.** If such a browser's own network returns while no gateway does, it can take 16 s to try again.

**Left.** The last row, which we did not trace. The likely cure is to begin no restart while the last is gathering. We did not try that, since a TURN server that does not answer keeps a browser gathering for many seconds.

**Tests.** `sdk/js/src/steering.test.ts` has the waits, and a marked test of the cancelled restart.
