# 91. Two ways for a rotation to go wrong

**Found by** a model that tested the operator's tools.

**Showed as** "Retired" from a `rotate retire` whose `--store` named one shard of two, though calls in the other held the key. And as a folder on which no step worked, after `rotate use` was killed.

**Cause.** The store checks a tool's list of shards only against its rooms, and that shard had none. `use` deleted the new credentials file by file, under the name that means "a rotation is under way".

**Fix.** `retire` refuses if any worker knows of more shards than it was given. `use` renames the folder before it deletes it.

**Test.** `TestRetireRefusesToLookAtOnlySomeShards`, `TestUseTakesTheNewCredentialsAwayInOneStep`.

**Cost.** None.
