# 4624. The workers of a stalled machine were failed

**Found by** the whole fleet's run, which failed seven healthy workers. Pairs of them fell silent together for 360 to 700 ms, on machines whose hosts withheld 55 to 77% of the time.

**Cause.** Stolen time earned a wait of 300 ms at most. [More had been tried](../quick-verdicts.md#from-a-switch-to-a-time), and slowed every verdict on a noisy host.

**Fix.** The wait is 800 ms in just that case: the machine has lost 40% of its time over the last 6 s, none of its workers is heard, and the silence is not that of many workers.
One frozen process beside others, and a lost zone, are judged as before.

**Cost.** The real loss of such a machine alone, or the freeze of its only worker, is found after 800 ms and not 300. A killed worker's link closes, so that is found as soon as before.

**Tests.** `placement.TestAMachineThatItsHypervisorStarvesOutlastsAStall` and `TestStolenTimeExcusesOnlyTheSilenceOfOneWholeMachine`. No run on real machines has met the case since.
