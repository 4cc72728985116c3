# 4625. A takeover's stall began a drain in the middle of it

**Found by** a model that read the store's logs from a run of `bench/one-cell.yaml` on 39 machines.

**Showed as** that run's largest incident. A worker was found to stutter 1.9 s after a zone's loss, and its 157 rooms left at once. The 973 people of one had gaps of up to 581 ms.

**Cause.** A sick worker's drain ignored the pause at a takeover, and the wait for people behind a silent gateway. But a takeover is just when its successors stall or lose packets, so the reaction to being behind made more work.

**Fix.** A worker that is first found to stutter or be impaired during that pause waits for its end. One that was sick before goes on, and so does one that clients cannot reach.

**Left alone.** Single rooms still move during a takeover if most of their people cannot reach the worker. Runs had 1 to 39 such rooms, with about 4 to 12 people each. Those people have no media, and the store cannot tell a full link from a broken one in the time that P6 leaves.

**Cost.** A worker that really falls sick just after a zone's loss keeps its rooms for up to 10 s, unless its load is 0.85.

**Tests.** `placement.TestASymptomThatBeginsInATakeoverWaitsForItsEnd` and `TestAWorkerThatWasSickBeforeATakeoverIsEmptiedDuringIt`.
