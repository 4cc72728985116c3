# 4103: a starved worker timed out people whose packets it had dropped

**Found by** a model that starved a cluster. With the gateways stopped, and each worker stopped for 400 ms in every 440, 62 to 73 of 100 silent listeners were removed as timed out.

**Cause.** A worker empties its socket after each stall. A listener with no gateway reports only every 5 s, so all of her reports in 30 s could be dropped. The owner counted that time against her all the same.

**Fix.** The plane adds up the time whose input it has dropped. Where a socket or an inbox has overflowed, the time counts by the share that was lost. An owner leaves that time out of everybody's absence.

**Cost.** On a worker that drops nine tenths of its input, somebody who has really gone stays in the roster ten times as long.

**Not chosen.** Stopping the owner's whole clock for that time would also have put off its snapshots and the trimming of its log.

**Test.** `seeded.TestAStarvedWorkerTimesOutNobodyWhoseReportsItDiscards`, whose mark is lifted.
