# 1642. The runbook's `rotate retire` failed after an added shard had moved

**Found by** a model that tested the operator's tools.

**Showed as** "the store cannot be reached", after all nodes of an added shard had been given new addresses. Nothing was retired or lost.

**Cause.** The runbook's command names one node. The rest then comes from the committed list of shards, which has the addresses of the last `shards set`.

**Fix.** The runbook says to name every shard, as the flag's help does. The finder saw that work. No code changed, so there is no test.
