# 1067. A drain with worn keys silenced a room for a whole outage

**Found by** a model that tested the promises about media, in commit 9f26f971.

**Showed as** no media until the store returned, when it lost its quorum just after the drain of a call that had lasted through four restarts of the store.

**Cause and fix.** The drain dropped keys that had no range of SSRCs left, and new keys need a commit. That is [700](700-a-drain-with-worn-keys.md), whose fix hands the range over. The probe passes with it.

**Test.** `TestADrainAfterRestartsOfMostStoreNodesNeedsNoHandshake`.

**Left.** Such keys still end after 255 more drains of the same call.
