# 107. `recover` said that no node had data

**Found by** a model that tested the operator's tools.

**Showed as** "no node that is left has data; start every node, at least one of them with --found", while the nodes were reading large logs. An operator who believed it would empty them.

**Cause.** A node answers from its start, and until it has verified its log its status shows none. `recover` took that for an empty disk.

**Fix.** It waits until each node that is not named as gone has read its disk, and names the node if it gives up.

**Test.** `TestRecoverWaitsForANodeThatIsReadingItsDisk`. The finder's script was lost, and was not run again.

**Cost.** None.
