# 4203. Tests were eased after the release

**Found by** [a model that read the changed tests](../outside-check-of-every-promise.md#changed-tests). Another, which wrote none of them, then judged each change.

**Cause.** Each test had failed now and then, and was changed to accept what it had seen. Most of those changes had only been read since.

A change stays only if the project's promises allow what it excuses, and a product that is broken on purpose is still caught. Each defect was planted once.

| Change | Planted defect | Verdict |
| --- | --- | --- |
| `unsignalled.test.ts` leaves out 500 ms ([3220](3220-a-test-counted-its-own-listening.md)) | A successor waits 5 s for resumes. Caught, at 6,593 ms against 5,500 | **Kept,** since sound already plays in that time |
| `api.test.ts` has up to 6% more ([3221](3221-a-limit-that-jitter-could-pass.md)) | Each dial gets 250 ms more. Caught, at 3,273 ms against 3,087 | **Kept.** Its limit is the sum of the protocol's waits |
| `resume.test.ts` wants repeated sound only on a quiet machine ([3183](3183-a-crash-just-after-a-stall.md)) | No sound is fetched. Caught here, and by three tests in virtual time | **Kept.** Only the controls can excuse it, and reused indexes fail on any machine |
| Grey workers need not be emptied on a noisy machine ([3123](3123-a-noisy-machine-kept-rooms-on-a-full-link.md)) | No worker is ever impaired. Caught by the test of loss, and in virtual time | **Kept,** for the same reason. Such a run is listed as not judged |
| The full link drops at random ([3203](3203-a-tests-link-always-dropped-the-same-voices.md)) | The load of a full link is forgotten. Caught in virtual time, and not played on real processes | **Kept.** The old link failed by chance in one of two runs. Its case is an open bug, whose marked test always fails |
| The audit excuses gaps at worn keys ([3200](3200-worn-keys-while-no-gateway-ran.md)) | The judge excuses keys that were dropped with no right. Caught | **Kept as an open bug.** The promise does not allow those gaps, so a marked test holds them |
| The simulated phone repeats its packets, as Android does ([3042](3042-worn-keys-make-a-phone-rejoin.md)) | A resume names one packet too many. **The gateway's own tests missed it** | **Kept,** with a new test that catches it. The other SDKs' loss has a marked test |
| Bills are checked on stays of 20 s, for 15 | Readings are ten times as coarse. Caught | **Restored** in four of five tests. With two crashes, a seed among the first 83 is 1.01% low at 15 s. The manual allows each crash 0.25% and its last moment, so that test keeps 20 s |
| A burst ends after 6 ms, for 3 | 7 ms. Caught | **Kept.** The test follows the product, and 3 ms matter to no promise. The tests of keyframes after a crash also pass with 3 |
| The audit gives 4 s after dead gateways, for 2 | None | **Restored** for media. The allowance hid [bug 4920](4920-a-back-off-outlasts-the-gateways-return.md). Answers and new streams keep 4 s, since no promise covers them |

**Tests.** `judge.TestARecoveryThatNeedsAGatewayCountsFromTheFirstOnesReturn` and `rtc.TestAResumeNamesTheLastPacketBeforeTheFirstThatIsMissing`.

**Still open.** The limit in `unsignalled.test.ts` also includes the 3 s of a new leader's guard, which the promise of 2 s does not allow. That is [bug 69](069-guard-misses-three-of-five.md), which has a marked test. When the old leader goes on, the browsers' test would miss a defect of up to about 3.5 s.
No full audit has been run under the restored limit.
