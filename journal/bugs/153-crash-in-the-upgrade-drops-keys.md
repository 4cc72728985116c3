# 153. Any crash during the upgrade cost everybody a handshake

**Found by** a model that tested the upgrade. The fix of [3](003-rollback-without-a-witness.md) had caused it.

**Showed as** new keys for every participant when an old worker died, or at the next planned drain if another old worker had taken the crash. With 100 ms round trips that drain's gap was 420 ms.

**Cause.** A claim after a crash is a break unless the log names the claim's history. Logs that 024a566 has written name none.

**Fix.** A claim names no history if the room comes from an old worker that this leader has heard, or goes to an old worker, which keeps the keys regardless.
At first no claim named one while an older build had begun the cluster. [That trusted too much](224-restore-in-an-upgrade.md).

**What was rejected.** Trusting every log that names no history. A restore just after the upgrade would then have kept its keys.

**Test.** `TestKeysGoOnInAMixedFleetOnlyWithProof`, and the finder's two scripts with the released binary.

**Cost.** An old worker that dies across a change of leader still costs a handshake.
