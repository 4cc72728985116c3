# 22. A worker of the first version ignored a removal, and lost it

**Found by** a model that followed up the journal's leads.

**Showed as** a removed person who got in with her old token, once her room had moved to a worker that was not yet upgraded, and for good after its first snapshot.

**Cause.** An upgraded worker wrote removals into rooms of version 1, which the store may give to any worker. And an old worker acknowledged a removal as it always had, with no bar.

**Fix.** The log rises to version 2 before a removal ([decisions.md](../decisions.md)), so that only upgraded workers get it. A gateway answers `UNAVAILABLE` to a removal that would go to an old worker, from the admin API or a moderator.
A moderator's retry cannot be refused, since a copy may have committed. It is passed on with no change in it, and the log rejects it unless it has that counter.

**Test.** `TestARoomOfTheFirstVersionRisesForWhatThatWouldIgnore`, `TestAWorkerOfTheFirstVersionIsAskedNothingThatItCannotEnforce`. `leads/upgrade-removal-moved` was wrong, and is right.
`leads/upgrade-removal` needs a 200 from an old worker, and can no longer run. `TestUpgradeFromTheFirstReleaseRefusesWhatItCannotKeep` plays it with both real builds, and asks for a 503 that changes nothing.
A model that had written neither found that test as strict. Its copy of the probe, which takes such a 503 and then wants the repeat to hold through a crash, is wrong at 024a566 and right at b017cd2.

**Cost.** Nobody can be removed from a room between the gateways' upgrade and its worker's. A room with a removal cannot go back to the first version, and waits for an upgraded worker if the only one crashes.

**Wrong guess.** The admin code already noticed an old owner, by its answer to a first command. Refusing there would have left that answer in the log under the call's key, and so refused the repeat after the upgrade too.
