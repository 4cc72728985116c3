# 600 to 602. The wrong store was followed

The design, and the options that lost, are in [store-identity.md](../store-identity.md).

## What happened

| Bug | Steps | Result before the fix |
| --- | --- | --- |
| 600 | A node moves, the fleet starts with the old list, and another shard is founded with a node at the old address. | The fleet follows the younger store, whose terms are higher. Acknowledged metadata is gone, and a removed person gets in. |
| 601 | All three machines are replaced in turn. The old ones then boot with their first `--peers`, and the real store pauses for 1.5 s. | The same, and both stores have the same id. |
| 602 | A client lists the gateways of two clusters, and its own stops. | The other cluster ends the call, or has the client join a second room of that name. |
| 602 | Every disk is lost, nothing outlives the store, and it is founded again. | The app gets no `events.lost`. |

The cause is the same each time: an address stood for a store, and a name for a disk.

## The tests

| Bug | Test | How it failed |
| --- | --- | --- |
| 600 | `shards.TestAnotherStoreAtAStaleAddressIsNotFollowed` | It was a marked failure, and now covers more cases. |
| 600 | `e2e.TestAnotherStoreAtAStaleAddressTakesNoServer` | Under the previous release, the newcomer finds a room with no metadata. |
| 601 | `member.TestReplacedMachinesDoNotRunTheStoreASecondTime` | The old machines serve, both when ids are ignored and when only the stamp is read. |
| 602 | `e2e.TestAnotherClustersGatewayNeitherEndsNorSplitsACall` | The previous release's gateway says that the store began a new era. |
| 602 | Every webhook test, through `startWithApp` | The previous release announces no founding. |

## What went wrong on the way

**The first fix for 601 was wrong in one run of two,** on real processes, while its own test passed. The old machines formed a quorum although they knew that their disks had been replaced.

We had let an order from `lantern init` excuse missing disks, so that a founder which crashed before the others had copied its log could go on, and had judged the risk negligible.
But `init` repeated its order until all nodes followed a leader at the same moment. The scene stopped a node 30 ms after the founding, so one `init` was still repeating its order
to the old addresses when the old machines booted. With emptied disks, it would have founded the store a second time.

The exception is gone: a founding that is cut short now takes `lantern recover`. The order also ends as soon as any node has data. `TestAnInitThatIsStillRunningFoundsNoSecondStore` failed before that change.

**A gateway that did not yet know its store mixed two clusters' rooms.** With no ids in its settings, and its store down since it started, it serves clients by their tickets.
We had covered that by checking the store again before telling a client that its call was over. A test with two whole clusters, both with a room of one name, still ended a call.
The gateway had followed the later of the two rooms' claims, and that owner told the other cluster's people that they were not in the room, all before any store was known.
The check at the end is gone. Such a gateway now takes a room for the store in its first ticket, and sends everybody else on. Once it knows its store, it sends on all who belong to another.
The same test showed that the tickets which such a gateway sealed named no store.

**Two fixture tests broke.** They started a store, swapped its disk for a stored one, and kept their client, which now rightly refused the other store.

## What else it mended

A recovered node used to record every name in `--peers` as a holder of its log, even names that had no vote. Giving the lost nodes new names then needed a second `lantern recover`.
It now records the voters, which is what its quorums are counted over. Learnt addresses are now kept by address and not by name, so a new node under a renamed one's old name gets its link.

A gateway whose `--store` has a wrong id is now unready, with the reason. One whose addresses lead nowhere still looks like one in an outage.
