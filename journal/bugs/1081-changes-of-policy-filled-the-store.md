# 1081. Changes of policy filled the store

**Found by** a model that tested the store's disks.

**Showed as.** An app locked and unlocked 64 saved rooms that had large metadata. No call was refused, the disks filled, and the shard stopped.

**Cause.** Such an entry has all of the room's settings. The budget and the list of essential entries each went by the kind of event, and took it for a few bytes of moderation.

**Fix.** One function, `costOf`, gives an entry's bulk and says whether it is essential, and the budget, the owner and the store all use it. Of the entries that save, only a deletion and the closing of an open room are essential.
A room can be closed again only after it has been opened, which is charged. A call that changes no saved setting no longer writes them, and a refusal for space is not logged if the call has no other copy.

**Test.** `TestAChangeOfPolicyIsChargedForTheSettingsThatItSaves`.

**Cost.** In a shortage, the unlocking of a saved room can get 503.
