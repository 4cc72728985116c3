# 4036. No backup could be made across regions

**Found by** a model that backed up a cluster in three regions, 60 ms apart.

**Showed as** "the store did not answer within 10s", for a minute, with 300 logs and an added shard.

**Cause.** A part read 256 logs, four at a time, within one call's 10 s. A try that ran out of time kept nothing, so each failed in the same way.

**Fix.** A part begins no read once half of its time has gone, and ends with the logs that it has. It does the same at a read that fails, unless that was its first.

**Test.** `TestAPartOfABackupEndsInTimeWithTheLogsThatItHasRead` in `gateway/admin`, in virtual time. It fails without the limit on time.

**Cost.** None. A distant backup is still slow: 240 ms for a read gives about 17 logs a second.
