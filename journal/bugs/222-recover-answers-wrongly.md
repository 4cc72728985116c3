# 222. `recover` took running nodes for gone, and missed an era

**Found by** two models that tested the operator's tools.

**Showed as** "in the same era" from a store whose workers then proved it old, so that everybody joined again. And as a second store, in a new era, beside two nodes that still ran the first version.

**Cause.** It returned at the first leader, and read only the era in the stamp, which a witness does not change. The first version answers at another path, so its nodes seemed silent.

**Fix.** It waits until the leader has served for 1.5 s, and nodes tell of an era that they begin. A witness may come later still, and the message says so. It asks at both paths.

**Tests.** `TestRecoverTellsOfAnEraThatWitnessesStart` and `TestANodeThatRunsAnEarlierBuildIsNotGone`.

**Cost.** The command takes 1.5 s longer, and waits for the rooms to load. The store does not.
