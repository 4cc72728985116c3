# 2392. Lossy screens stopped at a drain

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

**It looked like a regression** in the servers after ae7788fa, though none of those three changes explains it alone.
Those rows ran each under its own simulator. So we crossed them, and leave out one void run of each: the new servers had such gaps in 2 of 2 runs under the old simulator, and both older builds in 0 of 2 under the new one.

**What a bisection showed.** We played three runs at once on each four cores, under one simulator, and counted the runs with such a wait for a keyframe.

| Scenario | Build | Runs with one |
| --- | --- | --- |
| As it is | Before 6ef0eac8, or with its spreading of rooms switched off | 0 of 12 |
| | From 6ef0eac8 on | 9 of 21 |
| | With spreading put off until 5 s after a takeover, which we did not keep | 4 of 15 |
| With drains in place of its kills | b198e301 | 9 of 12 |
| | 6acc2bbb | 8 of 12 |

So drains are no worse than they were. Spreading has added drains to this scenario, which had none. The last two rows count any wait for a keyframe that broke a limit.

**Cause.** Load had little to do with it. A screen's handoff state ended at its newest hole, because the rule for stale packets took a missing one for an old one.
The successor then neither asked for that packet nor took its repair, and had none of the earlier ones, which viewers ask for again after a drain. So one unrepaired loss on the presenter's uplink cost the whole room a keyframe. A busy machine only keeps holes open for longer.

**Fix.** A hole is not stale, as it already was not for cameras.

**Tests.** `TestDrainsCostALossyScreenNoKeyframe` failed in 155 of 200 seeds before, and in none of 400 since. `TestAScreensPacketThatIsMissingAtADrainIsStillRepaired` has the single case.
