# 103. CI skipped the upgrades from released builds

**Found by** a model that read the tests.

**Showed as** three tests that were skipped without a flag, and no test at all of the upgrade from the second release.

**Cause.** They needed an old binary, and nothing built one.

**Fix.** `.ci/build-release` builds a commit from the repository's history, unchanged. `make test` builds both releases before anything that watches the clock. Where the history lacks
them it says so, and those tests are skipped: a shallow clone or an archive is no fault of the code.

| Test | Plays |
| --- | --- |
| `TestUpgradeFromTheFirstRelease` and its two neighbours | As before |
| `TestUpgradeFromTheSecondRelease` | One process at a time, up, back and up again, with a new room and a removal at each step, and two crashes |
| `TestFaultsInTheUpgradeFromTheSecondRelease` | The upgrade under 39 people, held to every promise |
| `TestFaultsInThatUpgradeKeepTheReleasedClients` | The same with that release's own clients and checker, less the limits on time |

The second fails without the fix that keeps keys through an old worker's crash in the upgrade.

**Cost.** About 100 s of tests, and two builds beside the linters.
