# 2560: a shard was founded again before it heard of an unfinished upgrade

**Found by** one failure of `TestAShardThatIsFoundedAgainAfterAPowerCutTakesAnothersVersion` on a busy machine: the shard began at the new version, which closes the rollback.

**The cause.** After a power cut, only another shard knows the cluster's version. Servers heard it from that shard's leader at 24.914 s, and the empty shard was founded at 25.005 s. They passed it on only with their next question to that shard, every 125 ms.

**The fix.** A server that first hears of an unfinished upgrade tells every store node at once. The window is now one trip between servers. Only naming the version in `lantern init` can close it, which is the fix of bug 1290.
