# 4921. Tests failed for stolen time that the controls did not see

**Found by** a run of CI, in which the kernel counted 12 to 15% of the time as stolen and the controls under 2%.

**Showed as** two failures. `TestFaultsOfAWholeZone` was void since its generator had stalled, and had no noise to explain that. In `TestACallSurvivesItsWorkers` a drain cost 254 ms, while workers logged stops of 84 to 128 ms and the controls discounted 30.

**Cause.** A control counts only delays of 20 ms or more, so it misses time that is stolen in shorter pieces. That this caused the second failure is not proved, since nothing recorded the stolen time of that drain.

**Fix.** The kernel's count is evidence too. It does not say when the time was taken, so it is never subtracted from a gap, and makes nothing pass.

| Where | When it is listed as not judged |
| --- | --- |
| The simulator | The run is void already, and over 2% of a generator's host's time was stolen. A run with a violation still fails |
| The sound in a LiveKit call's drain | Beyond what the controls saw, one of the test's cores lost both the excess and over a tenth of that drain's time. A failure now prints the stolen time |

We did not use the workers' own logs of stops, since lantern can cause those. The limits on lost packets, on the middle drain and of 2 s are unchanged.

**Tests.** `sim.TestStolenTimeExplainsOnlyARunThatIsVoidAlready` and `standstill.TestOnlyHeavyTheftThatCoversAMissExplainsIt`. They test the rules. We cannot make a hypervisor steal time, so neither failure was played again.
