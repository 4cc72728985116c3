# 1291. A node kept the old list of peers that it had taken

**Found by** a model that tried to break the fix of [bug 1089](1089-quorum-lost-in-a-renaming.md), which had caused it.

**How it showed.** Early in a renaming all nodes restarted, the retired one too. The node with the new list took the old one from the others, and later refused the new node.

**Cause.** Nothing says which of two lists is the newer, and a list that was taken lasted for the whole run.

**Fix.** Such a node goes back to its own list as soon as another voter runs with that. It leaves a receipt, so it keeps its vote.

**Test.** `member.TestANodeThatTookTheOldPeersReturnsToItsOwn` failed without the fix.

**Cost.** If the quorum needs that node, changes wait for as long as a clean restart takes.
