# 1290. A shard that was founded again closed the rollback

**Found by** a model that tried to break the fix of [bug 1083](1083-init-in-an-upgrade.md).

**How it showed.** Every server was upgraded, and the upgrade was not finished. A shard lost its disks, and the workers and gateways restarted before `lantern init`. The shard began at version 5, while `lantern status` showed the other shard's 4. Workers that were then rolled back were refused.

**Cause.** The shard learnt the version from the hellos of linked servers. A server that has just started has heard none, and never sends its hello again.

**Fix.** A server now also says it each time that it asks a node for a keepalive, which is eight times a second while a shard has no leader. Dialling again would have done too, but a store takes a closed link for a worker's death.

**Test.** `TestAShardThatIsFoundedAgainAfterAPowerCutTakesAnothersVersion` failed without the fix.

**Cost.** Those requests are three bytes longer during an upgrade.

**With one shard.** With no other shard in reach, no disk or process knows the version. Empty nodes, new servers and `lantern init --id` are then exactly a first installation, which must begin at the new version.
Beginning at the old one whenever an id is given would leave every Helm installation without that version's features. So the operator says it, with `lantern init --upgrading`.
`TestAShardThatIsFoundedAgainAfterAPowerCutKeepsTheVersion` fails without that flag.
