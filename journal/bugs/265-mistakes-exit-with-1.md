# 265. Mistakes in settings stopped a server with status 1, or not at all

**Found by** a model that tested the operator's tools.

**Showed as** status 1, where 2 is promised, for 14 mistakes such as a name that is not among the peers. An empty `listen`, as an unset variable gives, bound a random port.

**Cause.** Only the parser's errors gave 2. The other checks were deep in each role's start.

**Fix.** Each server runs them first, and their errors give 2. A port that is in use, or a file that cannot be read, still gives 1.

**Test.** `TestMistakesInSettingsAreUsageErrors` failed before.

**Cost.** None. A name that is twice in `--peers` still takes its last address, and is refused only if that leaves an even number.

**Later.** A model that tested what a client can cost found more. An empty `store` started a gateway with no shards, whose handlers panicked, and `HOST:` bound a random port.
Those, a node in two shards, a store node with no name and an empty `credentials` now give 2, and the same test failed for each.

A secret that is too short gave 1, and an empty `--config` started a server without its file. Both now give 2 (`TestAShortSecretIsAUsageErrorAndAMissingFileIsNot` and `TestAnEmptyFlagWidensNothing` failed before).
A `--name` of only spaces still starts: no document forbids it, and both releases take it.
