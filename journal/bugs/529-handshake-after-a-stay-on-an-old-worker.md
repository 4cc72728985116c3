# 529. In an upgrade, a drain from an old worker cost a handshake

**Found by** a model that checked a record of clients' requests in an upgrade from 024a566.

**Showed as** a new handshake and 4 or 5 lost frames. The call had moved from an upgraded worker to an old one, all store nodes were then killed and restarted, and the old worker was drained.

**Cause,** by reading. The log names the store's earlier history, and an old worker writes no entry that vouches for the keys in the next. The successor cannot tell that from a restore, and drops them.

**Open.** No fix was tried, since the error is on the safe side and the rule guards against reused indexes. The changelog's upgrade steps name the case. `TestADrainFromAnOldWorkerKeepsTheKeysAfterTheStoreHasRestarted` is expected to fail.
