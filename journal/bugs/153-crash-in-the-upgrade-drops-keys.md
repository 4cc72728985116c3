# 153. Any crash during the upgrade cost everybody a handshake

**Found by** a model that tested the upgrade. The fix of [3](003-rollback-without-a-witness.md) had caused it.

**Showed as** new keys for every participant when an old worker died, or at the next planned drain if another old worker had taken the crash. With 100 ms round trips that drain's gap was 420 ms.

**Cause.** A claim after a crash is a break unless the log names the claim's history. Logs that 024a566 has written name none.

**Fix.** Claims name no history while the store's cluster is one that an older build began. The first comparison by this build is then the first cause for doubt, as it should be.
Nor does a claim name one if its new owner is an old worker, which keeps the keys regardless. The finder showed that this was still needed where the upgrade itself compares logs.

**What was rejected.** Trusting every log that names no history. A restore just after the upgrade would then have kept its keys.

**Test.** `TestAClusterThatAnOlderBuildBeganIsNoCauseForDoubt`, `TestAClaimForAnOlderWorkerNamesNoHistory`, and the finder's two scripts with the released binary.

**Cost.** A store that is upgraded by restarting most nodes together, as one of a single node must be, still renews the keys of an old worker that then crashes.
A node that has copied its log from an old one does not know who began the cluster, and doubts nothing until the next comparison.
