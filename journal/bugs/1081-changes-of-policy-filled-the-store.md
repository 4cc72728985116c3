# 1081. Changes of policy filled the store

**Found by** a model that tested the store's disks.

**Showed as.** An app locked and unlocked 64 saved rooms that had large metadata. No call was refused, the disks filled, and the shard stopped.

**Cause.** Such an entry has all of the room's settings. The budget and the list of essential entries each went by the kind of event, and took it for a few bytes of moderation.

**Fix.** One function, `costOf`, gives an entry's bulk and says whether it is essential, and the budget, the owner and the store all use it. Of the entries that save, only a deletion and the closing of an open room are essential.
A room can be closed again only after it has been opened, which is charged. A call that changes no saved setting no longer writes them, and a refusal for space is not logged if the call has no other copy.
Such a shard also never came back, since only a commit trims the log. A node whose log takes a third of its disk now keeps a ballast file, which it frees when it starts on a full disk.
With the charging switched off, the probe filled the disks and the shard was back in 0.65 s. The unchecked flood filled them again 4 s later, before any trim, and the shard then stayed down: the ballast gives one more chance, and no more.

**Test.** `TestAChangeOfPolicyIsChargedForTheSettingsThatItSaves` and `TestAShardWhoseLogHasFilledEveryDiskComesBack`.

**Cost.** In a shortage, the unlocking of a saved room can get 503. A small disk runs short 64 MiB sooner. Tracks and reconnections are still essential, and not charged.

A test of small disks filled them with a file that was also named `ballast`, which the node then deleted. That file has another name now.
