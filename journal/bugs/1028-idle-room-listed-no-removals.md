# 1028. An idle room listed no removals

**Found by** a model that tested an app's use of the admin API.

**Showed as.** Between meetings `removed` was empty, while the removed person's join was refused.

**Cause.** An idle room was described from its saved settings alone, and removals are in the log.

**Fix.** The description also has the log's recordings, and those removals that would hold in a meeting which started now.

**Test.** `TestAnIdleRoomListsWhoIsStillRemoved`.

**Cost.** None.
