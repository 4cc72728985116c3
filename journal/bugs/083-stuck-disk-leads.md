# 83. A store node whose disk was stuck got the lead

**Found by** a model that read our code against Raft's library.

**Showed as** 3 s without a commit after a leader was killed, and 0.55 s after one stopped cleanly, in a shard of five with three healthy nodes left.

**Cause.** Only answers to a vote wait for a sync. Among five, three others elect a candidate without its own vote. And a leader handed over to whichever follower answered first.

**Fix.** A follower's election clock stands still while a write has waited 100 ms for its disk. A leader looks for an heir with a prompt disk for 200 ms before it takes any.

**Test.** `TestAFollowerWhoseDiskIsStuckIsNotElected`, which saw 3.04 s without the fix, and `TestALeaderPrefersAnHeirWhoseDiskIsPrompt`.

**Cost.** Where every disk is slow, an election waits for the write that is under way. Its votes would have waited for that anyway.

**Left.** [The other two parts](083-starved-leader.md) have a file of their own.
