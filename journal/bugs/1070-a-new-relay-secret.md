# 1070. The manual's steps for a new relay secret stopped media

**Found by** a model that followed the operator's manual.

**Showed as** relayed streams that stopped at the last step, while every server was ready.

**Cause.** A worker read the secret once, at its start. The manual named no restart, and all other credentials need none.

**Fix.** Workers and relays look at the file again after a second. A relay goes on accepting what the file held earlier, until it restarts. Otherwise one that shares the file with a worker would refuse all the workers that the change had yet to reach.

**Cost.** A hash for each announcement, and a reading of the file each second. The TURN secret still needs a restart, and the manual now says so.

**Test.** `TestTheRelaysSecretIsFollowedWithNoRestart` failed before.
