# 223. After a new era under the first version's workers, upgrading them ended the calls

**Found by** a model that tested the operator's tools. The fix of [32](032-too-new-for-every-worker.md) caused it.

**Showed as** meetings that ended for good at a planned drain, up to 30 s after their rooms were lowered.

**Cause.** The lowered snapshot still said that a new era had interrupted the meeting. The first version ignores that, and everybody joined again. A newer worker then logged the end.

**Fix.** Lowering to the first version starts the next meeting itself.

**Test.** `TestARoomThatIsLoweredToTheFirstVersionInANewEraIsNoLongerInterrupted`, and the finder's script on real processes.

**Cost.** None.
