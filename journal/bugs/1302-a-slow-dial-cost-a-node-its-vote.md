# 1302: A slow dial cost a restarted node its vote

**Found by** the full test run, on an otherwise idle machine. `TestCleanRestartWhileAnotherNodeFails` and `TestANodeThatResumesIsNotInReachUntilItHasCaughtUp` failed.

**Seen.** In the second test, a node that had stopped cleanly came back under a new ID, while a peer still kept its receipt. Such a node has no vote until it is promoted, so another failure just then stops the shard.
That is the first test's symptom, though its log cannot show that the cause was the same.

**Cause.** A starting node looked for its receipt once, for 200 ms, which had to include its first TLS dials. The tests made that likely by running 32 stores at once in one process, under the race detector. Half of their nodes took over a second to join.

**Fix.** The node looks up to three times while any peer is silent, as it already did when it left the receipt. The package now runs one test for every four cores, as `internal/store` does. Neither test's steps or limits changed.

**Test.** `TestAReceiptOutlastsASlowDial` failed without the fix.

**Cost.** A node with no receipt starts 400 ms later while a peer is frozen or cut off. A keeper that is silent for over 600 ms is still missed.
