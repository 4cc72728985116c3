# 1782. Four more browser tests failed on a busy host

**Found by** a model that ran all browser tests once on four cores, with 30% of those stolen and compilers running beside them. [Bug 1781](1781-a-summary-was-never-asked-for.md) is from the same run.

| Test | Cause | Change |
| --- | --- | --- |
| "a volume does not stay with a slot whose next speaker is heard before he is listed" | It waited for the energy of a silenced slot to rise. In a run that passed, that figure then stood still for 51 packets, so it had passed by luck | It waits for his packets, and now also requires that he is heard in the end |
| "moves to TCP when UDP is lost in a call", in Firefox | It found no selected pair while media flowed. It joined three readings of the statistics, and Firefox was probably restarting ICE for its standby | It takes one reading, and waits for one that has a pair |
| "a change of address costs under two seconds", in Firefox | It took 2.5 s. Not traced | None |
| "a publisher learns that it may send all of its layers" | Chromium's estimate was 319 kbit/s after 20 s, with no loss. Not traced | None |

All five tests of `standby.test.ts`, which share one call, failed once while two other browser suites ran on the same four cores with that much stolen. That was not traced. They passed in the two runs that had no other suite beside them.

## A second look

Both of the untraced tests were played with a log of each step, on four cores with 30% stolen and two other clusters beside them. Neither test was changed.

**Firefox's new address** cost 1.0 to 1.7 s in six runs, so the failure did not return. The SDK dialled again after 0.6 to 0.9 s, and began its ICE restart after 0.7 to 1.2 s.
Firefox then took 0.2 to 0.4 s to negotiate. A long stall in any of these steps would pass the limit.

**Chromium's estimate stuck in all three runs,** at 449, 1,291 and 455 kbit/s. It rose by about 8% a second for 6 s, and then stood still for the remaining 19 s.
Our guess is that stalls spoil its first probes, and that the test's camera, at five frames a second, sends too little to raise the estimate afterwards. We did not check that, or whether a real camera is affected.
This is open, and has no marked test.

## The stuck estimate, traced

The guess about five frames a second was wrong: a busy camera at 30 stuck too, at 578 kbit/s. With 30% of each core taken in bursts of about 100 ms, we logged the estimate and each layer's target every 2 s.

The test has no viewer, so after about 5 s the worker tells the publisher to stop its upper layers. Chromium then sends 125 kbit/s, and has no reason to raise its estimate.
So the test passes only if the browser's first probes get through, and a stall in that moment spoils them. That happened in 3 of 7 runs.

People are not affected for long. When a viewer then asked for the top layer, the estimate rose in all 7 runs of another series: at once by a new probe in 5, and by about 9% a second in 2.
We left the test as it is. With a viewer it would also pass if a worker always spoiled the first probes.

## The standbys' call, under stolen cores

With 30% of each core taken in bursts of 75 to 225 ms, and compilers beside it, one of ten tests in two runs failed: "standbys are replaced without the loss of a packet" lost 9.
Its workers stood still for up to 222 ms again and again, and the room was drained in the middle of the test. That test counts on a quiet machine. The failure of all five did not return.

## Under a fifth of every core

With a real-time process taking a fifth of three cores at once, in bursts of 60 to 180 ms, and no compiler beside it, `standby.test.ts` passed 20 of 20 tests in four runs, and `network.test.ts` 14 of 14 in two.
Every failure of either has had other work on its cores, or stalls of over 200 ms, at which lantern rightly moves the room. We could not repeat one without those, so the cause of the failure of all five remains unproven.
