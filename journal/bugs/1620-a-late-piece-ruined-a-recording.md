# 1620. A dead recorder's late write ruined a recording

**Found by** a model that tested the clients and connectors.

**Showed as** a recording that could never be finished, after its recorder was killed and restarted in a cut of 9 s from the bucket.

**Cause.** The dead process's kernel delivered its last write after the heal. That replaced a longer piece of the same name, which had been stored from the spool meanwhile. A late manifest could take a later one back in the same way.

**Fix.** A piece's name has its size too, and pieces may overlap. A manifest is written by a conditional update, and never over a later one.

**Tests.** `storagetest.Run` has overlapping appends, and `TestADeadRecordersLateWritesTakeNothingBack` has the manifest. The finder's script now passes.

**Cost.** One more read of the storage in each round.
