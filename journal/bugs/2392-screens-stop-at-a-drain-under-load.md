# 2392. Screens stop at a drain on a crowded machine (open)

**Found by** a model that played the scenario of [bug 2248](2248-a-screens-lost-tail.md) on four cores, with a load average of 30 to 50.

**Shows as** 2 to 74 `bystander_hit` or `unexplained_gap` in a run. In the one run that we read, whole rooms waited 2 to 4 s for a keyframe of their screen, from the moment at which they were moved for balance.

| Build | Runs with such gaps |
| --- | --- |
| b198e301 | 0 of 4 |
| About ae7788fa | 1 of 4, with one gap |
| a5316ace, with the first resumed packet sent twice | 5 of 12, and probably 3 of 6 more |
| The same, with repairs not spread over ticks | 1 of 8 |
| With no request for a frame's tail | 2 of 3 |
| With neither | 2 of 3 |
| With neither, and no packet sent twice | 2 of 6 |

**The cause is not known.** It is a regression in the servers after ae7788fa, and none of those three changes explains it alone.
Those rows ran each under its own simulator. So we crossed them, and leave out one void run of each: the new servers had such gaps in 2 of 2 runs under the old simulator, and both older builds in 0 of 2 under the new one.

**Next.** Bisect from ae7788fa under one simulator, with `--servers`, and three runs at once for the load.
