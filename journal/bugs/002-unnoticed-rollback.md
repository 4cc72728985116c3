# 2. Most disks went back, and no era started

**Found by** three models, which tested the store, the operator's procedures and earlier leads.

**Showed as** an acknowledged change that was gone, an epoch given twice, hundreds of packets that shared a key and index, and a private message at a stranger.

**Cause.** A leader compared a witness's progress with its own, as numbers. A log that has gone back grows over what it lost: two entries at its first fence, and ten a second while idle.
A witness also kept only its highest number, which the restored store soon replaced.

**Fix.** Commits name their [history](../store-histories.md), the log remembers its comparisons, and a witness keeps a commit of each history.

**Tests.** `TestALogThatHasGrownOverALostCommitIsFoundOut` on a real node, and `TestALogKnowsWhichCommitsItHasLost`. The probes `store/short-rollback`, `store/late-rollback`, `operator/restored_unnoticed`,
`leads/index-twice` and `leads/forked-client` were wrong in their reports, and are right in one run each.

**Cost.** About 26 bytes in each heartbeat, and in the note that precedes a commit's answers. A mutex for each of those in workers and gateways.

**A wrong guess.** The first design named a commit by history and revision, which its review broke.
