# 1248: The upgrade stopped at the first store node

**Found by** the upgrade tests, and at the same time by a model that tested the operator's tools. It was never released.

**Seen.** A new store node said that its peers of the release 9f26f971 ran a build that was too old, and never joined them.

**Cause.** We told builds apart by whether a status has `Addresses`, having read a comment as saying that the release before lacks them. Only a node that waits states them. The change was shared before the upgrade tests had run.

**Fix.** Builds are told apart by `DiskID`, which we chose by comparing the two releases' source.

**Test.** `TestRunbookRollBackBeforeTheUpgradeIsFinished` and the other upgrade tests failed without it. The fix costs nothing.
