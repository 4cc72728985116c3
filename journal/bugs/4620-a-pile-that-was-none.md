# 4620. An upgraded worker's share of a takeover counted as a pile

**Found by** a model that read the store's logs from a run of `bench/one-cell.yaml` on 35 machines.

**Showed as** 62 rooms with 738 people that left one worker for balance, after a lost zone had come back. No other worker shed any.

**Cause.** A [pile](../deadlines.md) was eight takeovers in a worker's first 10 s. This one had been upgraded 9 s before the zone was lost, and took its fair share. It then shed rooms at any load for five minutes, and each worker that got one did the same.

**Fix.** A takeover counts only while no worker has served for 10 s, which is when a pile can form.

**Test.** `placement.TestAYoungWorkerThatTakesItsShareOfATakeoverHasNoPile`.
