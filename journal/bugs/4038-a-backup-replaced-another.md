# 4038. An empty backup replaced a good one, and a restore barred a newer token

**Found by** a model that followed up suspicions about backups.

**Showed as** a second backup under one name replacing the first, in a bucket that ignores `If-None-Match`. And when a restore put out a removed person, the token that the app had signed to let her back was refused too.

**Cause.** The command relied on the bucket's condition alone. Putting her out made a removal that was dated now, and the restored one gave way to it.

**Fix.** The command first looks whether the file is there. It does not make the recorder's check of the bucket, which needs the right to delete, and a key for backups should not have that. A restored removal now replaces the one that its own dismissal has made.

**Tests.** `TestABackupReplacesNoFileAndKnowsItsOwn` in `cmd/lantern`, and `TestARestoreThatPutsSomebodyOutBarsNoNewerToken` in `room`.

**Cost.** One more request to the bucket. A key that may only write cannot look, so it still depends on the condition.
