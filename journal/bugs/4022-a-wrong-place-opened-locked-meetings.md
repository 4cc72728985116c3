# 4022: a wrong `--shard`, corrected as the runbook says, opened every locked meeting

**Found by** a model that followed the runbook on real processes.

**How it showed.** A lost shard was founded again in the wrong place, and `lantern shards set` corrected that. Calls went on, and no room was handed back. With only one shard the command was refused, and the cluster stayed down.

**Cause.** Workers send heartbeats to a shard that they do not follow. The roll call took them for linked and silent, and ended after 2 s. And the command needed a list from some shard.

**Fix.** A worker that has a later list than the shard does not count in the roll call, which so begins when the place has been corrected. A shard shows the list that servers offer it, and the command takes that if no shard has one and it names the same stores.
The finder proposed that an empty shard take a server's list by itself. But a server that has missed the addition of a shard would then make the first one answer for every name.

**Test.** `store.TestAShardThatIsFoundedInTheWrongPlaceCallsTheRollOnceThatIsCorrected` needs both halves. The finder's two scenes are right.

**Cost.** One field in a shard's description.
