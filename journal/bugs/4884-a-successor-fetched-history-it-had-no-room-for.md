# 4884. A successor fetched history that it had no memory for

**Found by** a model that tested workers at their limits, and saw successors pass 85% of their memory.

**Cause.** After a takeover every room fetched all its history, up to 26 MiB, whether or not anybody needed it.

**Fix.** A worker that is short of memory fetches a room's history only once a client lacks some of it. If none has by the time that it would be trimmed, it is dropped at the store unread.
Webhooks that may be owed still fetch it. They wait only in a severe shortage, and for at most 50 s.

**Test.** `seeded.TestASuccessorThatIsShortOfMemoryFetchesOnlyTheHistoryThatIsNeeded` failed without the fix. We did not play a hard limit on real processes, and the wait of webhooks has no test.

**Cost.** On such a worker, a client that is behind waits one more round trip to the store.
